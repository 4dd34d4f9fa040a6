# A restored table has snapshots with only some of its files

**Found by** an independent tester (a model).

**How it showed.** The first snapshot of a copy of 501 files has 500.

**Cause.** A partial restore commits 500 files at a time.

**Fix.** None yet. We expired all snapshots but the last, and undid that: a second tester showed that a new Spark stream then read only the last batch, 20 rows of 520, with no error. One staged commit of all the files is left to try.

**Cost.** None.

**Test.** `PartialRestoreIT#aCopyOfManyFilesHasNoSnapshotWithOnlySomeOfThem` is expected to fail.
