# A backup of one node at a time could lack whole shards

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Five idle nodes were stopped, copied and started one after another, as the runbook offered. Each was away for longer than `cluster.replace-after-seconds`, which was set to 8.
The running cluster lost nothing. When the copies were brought back, the plan of the rebuild said that shards 13, 14 and 18 would go on from nothing. In our rerun one shard did, and `check` found 33 problems, such as missing files.

**Cause.** While a node is being copied, its replicas are rebuilt on the others, and when it returns it gets a share that need not be its old one. So a shard can be away from each node at the moment when that node is copied.
Drains, added nodes, added shards, full disks and uneven load move replicas too, and the store's placement groups move in the same way. Even with no move, a compaction during the backup can put old rows into a file that only copied nodes hold.

**What we rejected.** A longer `cluster.replace-after-seconds`, or no replacement of a node that stopped cleanly, closes only one of those ways. Closing all needs the cluster to know that a backup is under way, which is a backup command.

**Fix.** The runbook no longer offers the procedure, and says why. A backup is made while all nodes are stopped, so it is a state that the cluster really had, whatever was moving. Snapshots of the file systems keep that stop short.
The product is unchanged: copies that are made one at a time can still lack shards, and those that exist cannot be mended.

**Cost.** There is no backup without a stop.

**Test.** None was added, since only the manual changed. We did not try the variant with snapshots. The same run showed [a rebuild that was always refused](rebuild-refused-for-an-unplaced-copy.md).
