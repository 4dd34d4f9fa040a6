# A filter skipped a file whose ids were in another order

We knew of it from the work on [column identity](../design/column-identity.md#a-filter-that-skips-a-misnumbered-file), and a review (by a model) reproduced it.

A file numbered `id` 2 and `buyer` 1 was committed to a table that numbers them the other way round. Its bounds were under its own ids, so `WHERE id = 7` skipped it by the bounds of `buyer` and
gave no rows and no error. A full scan refused the file. Nothing in such a commit differs from an honest one, so only the footer can tell.

A commit now reads the footer of each new Parquet file, and keeps none of its statistics if readers would refuse it. Every query then reaches it, and fails with its name. We chose that over refusing
the commit, since it is what already happens to a file with a stranger's id, and a mistake in it costs only pruning. The first version judged a file by the table's present schema, which would have
dropped the statistics of a replacement that brings back a dropped name. It now uses the schema that the commit is for. It also answered 404 for a file that was collected between its look-up and the read,
which `CollectionTest` caught; that is a 400 again.

Reading every footer had cost 2.6 ms of a 9.4 ms commit when we measured it for reused names. So the node that takes an upload decodes the schema from its last 32 KiB, and the receipt carries a digest of each column's parent, id
and name. The parent is there because two structs may swap the ids of fields of one name. A file with the table's digest, or with no ids, needs no read, and nor do the files that ingest and compaction write.

Every other file costs its commit one more read of the store, 32 at a time: those without a receipt, which includes all engines' files, those uploaded in parts, and those that lack some of the table's columns.
Each upload costs the decoding of one schema. Neither was measured. Files that were committed earlier keep their statistics, and `check` names them.

**Such a commit now gets 400.** Dropping the statistics protected only our own readers, since engines trust a file's ids. That remains for files whose names cannot be matched, which a mapping can still mend.

`ColumnIdentityIT#soIsItsCommitIfTheTableCanTellAlready` failed before the refusal. `NumberingTest` and `UploadReceiptsTest` cover the receipt.
