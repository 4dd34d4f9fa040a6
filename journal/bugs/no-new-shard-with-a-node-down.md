# A restore that needed more shards stalled while one node of three was down

**Found by** an independent tester (a model).

**How it showed.** A backup of 26 shards went into a new cluster of 24, one of whose nodes was dead. The restore printed nothing for minutes.

**Cause.** New shards were refused unless three catalog nodes were up, and the restore took that for an outage to wait out.

**Fix.** Two nodes can found a shard. Each commit is then on both disks, as in any shard whose third member is out. The balancer already gave such a group a third member when one was up.

**What is left.** A shard needs all its founders. If one dies within seconds of the request, the shard opens only when that node is back.

**Cost.** Until then the new shards have two replicas, as the old ones in effect do. `status` calls them healthy meanwhile.

**Test.** `NewShardsIT`.

## A founder that dies within seconds of the request

**Cause.** A node counts as up for 3 s after its death, and so was made a founder. Founding waits for all of them, and in a cluster of three no other node could take its place.

**Fix.** The planner drops a silent founder from a shard that is not yet open and has no leader, if two are left.

**Cost.** Such a shard has two replicas until a third node is up. One that had only two founders still needs both, as any shard does.

**Tests.** `NewShardsIT#soAreShardsThatAreAskedForJustAfterItDied`. `MembershipTest#aFounderWhoseListNobodyTookJoinsTheGroupThatTheOthersFounded` guards the case in which the dead node had already founded the shard for itself.
