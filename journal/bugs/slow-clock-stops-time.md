# A slow clock beside a dead node stopped the shards' time

**Found by** an independent tester (a model).

**How it showed.** With one node of three down, another's clock stepped back. Every commit got the same timestamp, so `AT` a time gave later rows, and new pins had already expired.

**Cause.** A leader takes the earlier of two readings, and the readings were the machines' own clocks.

**Fix.** Replication now reads the node's [cluster clock](../design/cluster-clock.md) whenever the machine's is over a second from that. Both readings are then right, also after a restart, since a starting node takes a settled peer's time.
Within that second the machine's clock stays in use, so that a client beside the node sees the same milliseconds as before. It costs one more reading of a clock for each message.

**Test.** `ClusterClockTest#theTimeForShardsGoesOnThoughOneOfOnlyTwoClocksStepsBack` covers the clock. The wiring was checked with the tester's script, on real nodes.
