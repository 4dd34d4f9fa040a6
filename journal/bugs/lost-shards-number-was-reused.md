# A repeated split went on from a lost shard's replica

**Found by** an independent tester (a model).

**How it showed.** A shard split while one node was down, and a rebuild from that node undid the split. A node that had missed the rebuild returned, and reported a shard that no longer existed as stopped, so `status` and `check` failed until it was restarted.
When the operator split again, the moving tables lost every commit since the rebuild: 35 rows of 7 tables in our run.

**Cause.** A group was known only by its number, and the rebuilt map gave that number out again. Nothing stopped a replica that the map lacked. The new child went on from it and said that it served, so the parent deleted rows that it had never handed over.

**Fix.** [Each added shard has an identity](../design/group-identities.md), and a node sets aside any replica that the map lacks or that has another. The driver refuses a child that serves without its parent's gift. From level 7, a release cannot make a parent give up rows that it has not handed over.

**Cost.** A request to an added shard's leader carries nine more bytes. Shards that were added below level 7 have no identity, so a node that is away from before the rebuild until after a second such split is still not recognised. The driver then refuses to go on.

**Tests.** `ShardSplitTest#aReleaseDeletesNoRowsThatWereNotHandedOver` failed before. `ClusterServiceTest#aNodeThatMissedARebuildSetsAsideAShardThatTheMapHasLost` covers both returns; it was written with the fix, and waits for a directory that nothing made before.
