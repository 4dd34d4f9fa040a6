# What a commit waits for after the tick

## The problem

At 5,000 writes a second on 32 cores, a commit's p99 was 106 to 117 ms, against a target of 15. The means of its steps at the leader add up to about 10 ms, so they did not say where the tail was.

**The limit.** On one machine a commit needs one sync of 0.6 ms, four packets, and about 0.2 ms of code. So it needs about 1 ms. It also wakes eight threads in a row: the API's loop, Raft's,
the follower's Raft loop, its log, its Raft loop again, the leader's Raft loop, an applier, and the API's loop.

## Method

A throwaway patch recorded the start and length of each step of every commit, and a script changed the threads' priorities each second. We had only eight cores for three nodes and the generator, and ran
`bench mixed --history-every 400` with six shards. The compilers took a quarter of the CPU, so **the cores were full for longer than a tick fills 32.** The disk was shared with other work.

The first run had 800 writes a second, and the host took 0.5 cores. A second had 480, with the generator on two cores of its own. The host took 2.1 cores from that one and its disk stalled, so we trust only its medians.

## What it waits for

These are ms in the first run, with priorities left alone.

| step | mean | p99 |
|---|---|---|
| in the node, in all | 43 | 232 |
| waiting at [the door](intake.md), for the 4% that did | 132 | 1,041 |
| parsing and sending the command | 1.2 | 18 |
| queued at the leader | 2.7 | 27 |
| replicating | 9.9 | 59 |
| of which one sync | 1.3 | 8 |
| applying, with its queue | 3.1 | 40 |
| one wake-up of Raft's thread | 1.5 | 16 |

**It waits for cores, and not for the disk.** Raft's thread alone is woken four or five times for a commit, and each wake-up takes longer than a sync.

**The slowest also waited at the door.** A tick's uploads that take over 0.3 s to drain count as congestion, and commits then queued among them. In nine seconds of an earlier run and in the first run, 52% and 63% of the slowest hundredth had waited there, for half of that hundredth's time.
The p99 of the commits that had not was 118 and 106 ms, against 142 and 137 for all. So uploads can no longer keep other requests from half of the window. Only `OverloadTest` shows that change, and we did not time it.

## What we tried, and did not keep

Each variant had 18 s of the first run, and 20 s of the second. Times are medians in ms, and CPU is for each commit, without the compilers.

| priorities | in the node | replicating | at the client | whole write | CPU, ms |
|---|---|---|---|---|---|
| left alone | 25; 22 | 5.5; 3.5 | 51; 29 | 107; 85 | 5.0; 5.1 |
| Raft and its log at nice -10 | 13; 20 | 2.2; 2.0 | 38; 33 | 101; 77 | 5.5; 5.5 |
| and the appliers and the API's loops at -10; at -5 | 6.7; 9.7 | 2.5; 2.1 | 35; 16 | 105; 70 | 5.2; 5.8 |
| the S3 port's loops and the store's writer and relay at 5 | not run; 10 | 3.1 | 14 | 56 | 5.4 |
| and the compilers, RocksDB and the store's other threads at 5 | 15; 14 | 3.9; 2.8 | 26; 19 | 85; 80 | 5.0; 5.2 |

Raising Raft's priority shortens replicating in both runs. But a thread that runs at once makes smaller batches, so it cost a tenth more CPU on a machine that had none, and it needs a privilege.
Lowering the uploads' threads needs none, and looks best. **No variant showed a steady gain in the client's p99,** and a thread's priority cannot be raised again without privilege, so we shipped none.
The fourth row is the one to try on quiet machines.

| other variants, in the first run | replicating, mean | CPU of Raft, its log and the appliers, µs | verdict |
|---|---|---|---|
| as it is | 5.9 | 1,250 | |
| the leader syncs at once, and never [rides along](frames.md#what-we-built) | 5.1 | 1,291 | The second run agreed, with medians of 2.2 against 3.1. We left it, since riding along was chosen for links of 2 ms, and we had none. |
| that, and the leader applies small entries on Raft's thread | 6.7 | 1,144 | It saves 3% of a write's CPU, but every group then waits for one's rows. |

## What stands in the way

The commit's own path is about a third of a write's CPU, and no step in it is over a quarter of that. [Shared rows](shared-rows.md) and [fewer rewrites](growing-rows.md#letting-rows-die-young) take off perhaps 8% of the whole, which cannot bring 110 ms to 15.
While a tick fills the cores, each of the eight wake-ups queues for one. That ends only with fewer wake-ups, which means one thread that may block on the disk, or with uploads that leave cores free.
One log for the store and Raft is still unbuilt.
