# `shards --wait` waited for a node that was down

**Found by** an independent tester (a model), beside [the fix that lets two nodes found a shard](no-new-shard-with-a-node-down.md).

**How it showed.** With one node of three down, `shards 10 --wait` had not returned after a minute, though every shard had a leader.

**Cause.** It waited for the whole cluster to settle, and a cluster with a silent node has not.

**Fix.** While a node is down, the command returns once every shard has a leader and none is moving.

**Cost.** The new shards then still lack their third replicas.

**Test.** `NewShardsIT`, which now adds its shard with that command.

Another tester noticed that a `tenant create` which waits after a rebuild leaves about 35 `refused` entries in the audit log. We left that. The manual says that each attempt is recorded, each of those was refused,
and the entry is written before the outcome is known.
