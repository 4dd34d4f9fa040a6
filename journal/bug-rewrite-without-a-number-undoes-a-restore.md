# A rewrite that does not say what it read undoes a restore

**Found by** an independent tester (a model), on [the conflict marks](bug-engine-undoes-restore.md), with stock Spark.

**How it shows.** A merge-on-read `DELETE` took every row of a file, and `rewrite_data_files` began with its default options. Before it committed, our compaction removed that file
and its deletes, and a restore brought the rows back. The rewrite then succeeded, and the table was empty. It is refused if the `DELETE` leaves one row.

With `use-starting-sequence-number=false` no file need be emptied. After a SQL `UPDATE` of the file and a restore, the rewrite deleted restored rows again, or revived deleted ones.

**Cause.** The restore revives the data file, so it has no marks, and Iceberg's rewrite checks only that the path is there. `Translation.requireNoRowsBroughtBack` is then the only guard.
It takes the snapshot that the rewrite read from the sequence numbers of its new data files, and lets it land if there is no such file or number.

**It is still open,** and no fix was tried. Such a rewrite could be refused if it removes a file that a restore revived, though that would also stop one that began after the restore.

**Test.** `AncestryTest#aRewriteThatWritesNoFileCannotLandOnARestoredOne` is expected to fail.
