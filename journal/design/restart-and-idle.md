# A restart and an idle cluster at full size

## A restart took 60.3 s

Two runs at full size gave the same 60.3 s from `kill -9` until the node had caught up, where 0.1.0 took 9 s. The same figure twice is a timer:
`up` waits a minute for every shard to be healthy, and then settles for a leader.

A group is not healthy until each replica has checked its rows since it started ([why](torture.md#damage-that-waited)). That check shared the daily scrub's pace of
100 MB/s, and a node has about 8 GB of rows at full size. So it needed at least 80 s, and a rolling restart waited as long for each node.

| option | verdict |
|---|---|
| Let `up` return before the check | The benchmark would pass, and an operator would wait as before. |
| Drop the check from health | Damage could again meet the loss of another disk. |
| **Do not rest during first checks** | The node is given no group to lead before that group's check, so the reads mostly compete with a follower's work. |

The cause follows from the code and the sizes. **The restart was not timed again at full size.** It now takes as long as the disk needs for 8 GB, beside the replay of the log.

## An idle cluster used 3 to 4 cores

We seeded a twentieth of full size (15,000 tables, 50,000 dropped, a million snapshots), and profiled it two minutes later. Each node used 0.115 cores,
most of it for heartbeats and timers that do not grow with the catalog.

One part did grow. Each second a home shard is asked whether a chore is due, and that scan began at time zero. Every create and drop adds a chore and takes it
back, so the scan stepped over all their tombstones, which an idle shard never compacts away. It was a tenth of the samples, or about 0.7 cores for three nodes if scaled to full size.

We first kept the start of the scan in a row. That made an idle shard write, which a test forbids, and was a change of format. `ChoreWatch` keeps it in memory,
and looks from zero every five minutes in case it is wrong.

**That explains a fifth of the figure at most.** Our guess for the rest is RocksDB's paced compactions, which [go on long after seeding](growing-rows.md#rewriting-slowly).
A twentieth of full size leaves each shard too few flushes to start one, so this run could not show it.
