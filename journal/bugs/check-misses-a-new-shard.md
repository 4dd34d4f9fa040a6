# `check` and the listing of pins missed a new shard

**Found by** a reading of the code (by a model). The test then showed it.

**How it showed.** On a node that had not yet heard of a shard, `check` skipped its tables and called their files leaked, and a tenant's pins there were not listed.

**Cause.** Both walked the shards of the node's own map. So did the review after a rebuild.

**Fix.** All three ask the root group how many shards there are.

**Cost.** One read of the root group for each page, so they need its majority.

**Test.** `AuditTest#aNodeThatHasNotHeardOfAShardStillChecksItsTablesAndListsTheirPins` failed before the fix. The review's case has no test.
