# A restored table had snapshots that the original never had

**Found by** an independent tester (a model).

**How it showed.** A copy of 1,300 files listed snapshots of 500 and of 1,000 files.

**Cause.** A copy commits 500 files at a time.

**Fix.** Its last commit expires all snapshots but the whole one.

**What it costs.** Nothing.

**Test.** `PartialRestoreIT#aCopyOfManyFilesHasNoSnapshotWithOnlySomeOfThem`.
