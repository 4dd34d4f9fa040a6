# `T/edits` got 500 for an expired snapshot of former columns

**Found by** an independent tester (a model), on the catalog.

**Cause.** To read the filter by that snapshot's own columns, the shard fetched a snapshot that nobody had checked to be readable.

**Fix.** Without the snapshot the filter rules nothing out, so the answer is that the edits overlap. It costs nothing.

**Test.** `ConflictsTest.editsOverlapAFilterOnAnExpiredSnapshotOfFormerColumns`, which failed before the fix.
