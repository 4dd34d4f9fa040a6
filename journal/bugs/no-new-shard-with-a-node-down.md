# A restore that needed more shards stalled while one node of three was down

**Found by** an independent tester (a model).

**How it showed.** A backup of 26 shards went into a new cluster of 24, one of whose nodes was dead. The restore printed nothing for minutes.

**Cause.** New shards were refused unless three catalog nodes were up, and the restore took that for an outage to wait out.

**Fix.** Two nodes can found a shard. Each commit is then on both disks, as in any shard whose third member is out. The balancer already gave such a group a third member when one was up.

**What is left.** A shard needs all its founders. If one dies within seconds of the request, the shard opens only when that node is back.

**Cost.** Until then the new shards have two replicas, as the old ones in effect do. `status` calls them healthy meanwhile.

**Test.** `NewShardsIT`.
