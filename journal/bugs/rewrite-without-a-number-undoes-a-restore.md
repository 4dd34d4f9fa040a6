# A rewrite that does not say what it read undoes a restore

**Found by** an independent tester (a model), on [the conflict marks](engine-undoes-restore.md), with stock Spark.

**How it shows.** A merge-on-read `DELETE` took every row of a file, and `rewrite_data_files` began with its default options. Before it committed, our compaction removed that file
and its deletes, and a restore brought the rows back. The rewrite then succeeded, and the table was empty. It is refused if the `DELETE` leaves one row.

With `use-starting-sequence-number=false` no file need be emptied. After a SQL `UPDATE` of the file and a restore, the rewrite deleted restored rows again, or revived deleted ones.

**Cause.** The restore revives the data file, so it has no marks, and Iceberg's rewrite checks only that the path is there. A guard in `Translation` was then the only one.
It took the snapshot that the rewrite read from the sequence numbers of its new data files, and let it land if there was no such file or number.

**Fix.** No rule on the server can be right, because a rebased commit does not say where its job began. Refusing every rewrite of a revived file would stop honest jobs for good.
So revived files [get marks too](engine-undoes-restore.md), and the guard in `Translation` is gone. It had also refused rewrites of files that never had a delete.

**Tests.** In `AncestryTest`, `aRewriteThatWritesNoFileCannotLandOnARestoredOne`, `aTransactionWhoseRewriteDoesNotSayWhatItReadLandsOnlyIfItBeganAfterTheRestore` and
`aRewriteLandsOnARestoredFileThatNeverHadDeletes` failed before the fix. `SparkIT#norOneThatRevivesItsFile` has stock Spark.
