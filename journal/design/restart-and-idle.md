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

## An idle node's timers

The target is 5% of a core, and **it is missed**. We read each thread's scheduler counts for 10 s on one of three empty nodes, about two minutes after the start.
A run is counted each time a thread gets a core, so a crowded machine inflates both columns.

| threads | before, at a load average of 30 | after, at 130 |
|---|---|---|
| Raft | 2.2%, 109 runs a second | 2.9%, 142 |
| virtual threads | 2.0%, 217 | 1.7%, 193 |
| compilers | 1.8%, 19 | 2.1%, 32 |
| transport | 1.6%, 110 | 2.0%, 127 |
| admission | 1.0%, 154 | 0.6%, 50 for its tick thread |
| the collector's director | 0.4%, 99 | 0.6%, 98 |
| all | 11.6%, 969 | 13.5%, 935 |

Four things changed in between. Admission's tick got a thread of its own, since a scheduled pool of four woke three threads for each tick. An idle SQL worker sleeps for a second instead of 50 ms.
Two of the store's jobs share a thread. And the operator's figures are fetched for a status, where each node used to compute them twice a second and send them to every other.

**The total shows no gain.** The machine was far busier the second time, and the threads that we did not touch cost a third more, so only admission's saving is plain. What is left is mostly
25 groups' heartbeats and the store's roll call, each ten times a second. Reaching 5% probably needs idle groups to fall silent behind one heartbeat for each pair of nodes, which changes how failures are detected. We did not try that.

## A listing among many nodes

Keys are placed by hash, so a listing must hear a majority of every group, and it still asks every node. But it asked each for a whole page, and so merged a page for every node.
It now asks for the fullest node's share of a page, plus four standard deviations. Among 12 nodes a page of 200 keys asks each for 79 rows instead of 200, still in one round (`WideListingTest`).
Among three nodes nothing changes.
