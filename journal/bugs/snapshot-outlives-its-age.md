# A snapshot outlived its greatest age

**Found by** an independent tester (a model), on the catalog.

**How it showed.** With an age of 20 s, a snapshot could be read for 35 s. With the default week, the slack was 17 hours.

**Cause.** To expire snapshots in batches, a table rested after each visit for a minute or a tenth of its retention.

**Fix.** It rests for 2 s. Deleting the expired rows still goes in batches, since nobody can see those.

**Cost.** A busy table whose snapshots go by age and not by count is visited up to every 2 s, and not every minute or more. Not measured.

**Test.** `RetentionTest.aSnapshotExpiresOnTimeThoughTheOneBeforeItHasJustDone`, which failed before the fix.
