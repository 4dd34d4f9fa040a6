# A restored table has snapshots with only some of its files

**Found by** an independent tester (a model).

**How it showed.** The first snapshot of a copy of 501 files has 500.

**Cause.** A partial restore commits 500 files at a time.

**Fix.** We first expired all snapshots but the last, and undid that: a second tester showed that a new Spark stream then read only the last batch, 20 rows of 520, with no error. Now the command stores each batch's entries as an object, and a node stages them one after another for a single commit. One request with all the entries would not fit a node's heap for a large table.

A tester then ran the new command against nodes of 0.4.0, which passed over the batches and made an empty table. It now refuses such a cluster. Only the tester's script checks that.

**Larger tables.** Staged parts lasted ten minutes, so that fix took at most 250,000 data files in a commit, and a larger table still got several snapshots. Now the parts last for ten minutes after the latest of them, and every table is one commit.

**Cost.** One short-lived object for every 500 files. One run by hand restored a table of 252,000 small files as one snapshot, in 75 seconds.

**Test.** `PartialRestoreIT#aCopyOfManyFilesHasNoSnapshotWithOnlySomeOfThem` was an expected failure before. `LargeCommitTest#oneFromABackupLandsWholeHoweverLongItsFilesTakeToCome` failed before the second fix.
