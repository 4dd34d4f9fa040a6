# The right disks, put back, were taken for old

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Two nodes of four started without their mounts. `status` said to put the newest disks back, and doing so cured nothing. Only a rebuild went on.

**Cause.** One mark spoke for all of a node's groups. A shard that had only one of the two nodes healed on the empty disk and moved the mark, so the right disk counted as old for the stopped shards too, which had done nothing without it.

**Fix.** The mark also records which groups have run since the present disk took it over, and the stamp that the disk before left. That disk is known to be old only for those groups, and counts as rebooted for the rest. A disk that matches
neither stamp is old for all, as before. Keeping one mark for each log's id was dropped, because it forgets that a replaced disk has missed anything.

**Cost.** One write to `/dev/shm` for each group in each run. Marks that an earlier release set still speak for all groups.

**Test.** `SharedLogTest#theRightDiskIsOldOnlyForTheGroupsThatRanWithoutIt`.
