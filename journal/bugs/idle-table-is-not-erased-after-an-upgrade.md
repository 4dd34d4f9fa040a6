# A value that was deleted before an upgrade stayed in an idle table's manifests

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Under 0.4.0, SQL deleted a partition and PyIceberg read the table. Long after the upgrade, the stored manifest still spelled the value out.

**Cause.** Tidying plans the empty snapshot that lets such manifests expire, and a table that 0.4.0 had finished tidying was in no queue.

**Fix.** Each shard's leader walks its tables once, 32 to a command, and queues those that need that snapshot. The walk's place is in the shard's rows, so it survives a change of leader.
Our first draft began at tenant 0, whose rows are the shard's queues, and failed both the test and the tester's script.

**Cost.** One log entry for each 32 tables, once, at the pace of other tidying. It was not timed.

**Test.** `HousekeeperTest#findsTheIdleTablesWhoseManifestsAnEarlierReleaseLeftWithDeletedValues`, which first shows that tidying alone does not find them.
