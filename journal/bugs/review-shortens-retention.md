# After a backup, the review cut a retention short

**Found by** a reading of the code (by a model), on the [fix for ignored retention](retention-ignored-after-a-backup.md). The test then showed it. An independent tester (a model), on the operator's tools, showed it on five nodes after a rebuild: 3 of 30 snapshots were left.

**How it showed.** A tenant's retention went from 2 snapshots to 100 between two nodes' copies. After the restore, the review sent the home shard's 2 to a table shard that had 100, and its snapshots expired.
The chore that spreads a change did the same, if the home's copy still held it.

**Cause.** The home passed any version that a table shard had, whoever was spreading.

**Fix.** Only an operator's request replaces a retention that the home has lost. The review and the chore use `recover_retention`, which keeps the longer of each limit and notes that in the tenant's audit log.
Taking the higher version was considered. But a home that has gone back issues low versions for new changes, so the higher one need not be the later.

**Cost.** A lost change that shortened retention is still undone. Tables in shards as old as the home follow the older retention until the review reaches their tenant.

**Tests.** `ReviewTest#aLongerRetentionThatOnlyTheHomeHasLostIsNotCutShort` failed before the fix, and `#anOperatorMayStillShortenIt` guards it. The tester's script kept all 30 in one run after the fix.
