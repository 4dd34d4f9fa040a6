# Which thread does what in a commit

## The problem

At 10,000 commits/s a commit cost 1.6 ms of CPU over three nodes, and p99 was 17 ms or more
([commit-cpu.md](commit-cpu.md)). The same code in a tight loop costs a fifth of that: reading a body takes 10 to 14 µs
there, and applying it 35. The difference is not in any method. A thread that has just been woken runs with cold caches
and predictors, and a commit woke about twelve threads one after another. Five loops on each node both spoke Raft and
applied rows, a third of their time, so every acknowledgement could also queue behind another group's rows.

## Options

| option | verdict |
|---|---|
| Wait a little before each entry, to batch | Not built. It buys CPU with latency, and at high rates batches form by themselves. |
| Sync the log on the Raft thread, as etcd does | Not built. It saves two wake-ups, but a slow disk would stop heartbeats, and a leader could not commit on its followers' disks alone. |
| Ship the leader's write batches, so followers run no state machine | Not built. RocksDB's share, about half of applying, would stay, and the leader would have to apply before it replicates. |
| Insert hints for RocksDB's skip list | Tried on 24 databases with our keys: 14.0 to 17.2 µs a commit with hints by table, by row kind or one for all, and 14.7 to 16.4 without. Sorted batches had already taken that gain. |
| **Apply off the loop, and followers in runs** | Built. |
| **One Raft thread a node, which also owns the sockets** | Built. With no rows to apply, one thread runs 25 groups at 55% of a core, at 10,000 or at 40,000 commits/s. |
| **Answer the usual commit on the HTTP thread** | Built. |

## Applying off the loop

A follower's rows serve no reads, so they can lag. They gather for 40 ms, and one wake-up then applies a run of
commands while the code is warm. Two followers together now cost about what the leader does. What this needed:

- MicroRaft's heap log is trimmed at the committed entry and not at the rows', which is safe because the log on disk is
  trimmed by what the rows have flushed.
- A hung RocksDB used to stop the loop, and with it the heartbeats, so the group moved on by itself. Now the leader would
  keep its seat. It steps down after 2 s without progress, and does not stand until the rows move.
- A follower that is 16 MiB behind takes no more entries, and a leader with three unapplied entries makes no more, so
  that commands wait where they can still be refused.

Our first version started all runs on the 50 ms tick that the groups share. All three nodes of one machine share that
clock too, so fifteen threads wanted a core at the same moment. Each group now has its own timer.

## A queue that made every answer unknown

A command had 2 s from its arrival, for the queue and its entry together. Once a group cannot keep up, the oldest command
in the queue has always waited nearly 2 s, and that is the one an entry takes. So it was appended, reported as unknown
on the next tick, and committed. The group worked at full speed and confirmed almost nothing, and resends kept the queue full.
With 200 ms syncs and five commands offered for each that fits, a test got fewer than five confirmations in a minute.
An entry now has 2 s of its own. A node that forwards a command still waits only 3 s in all.

## A shortcut, not a second implementation

Request code is blocking code on virtual threads, and we did not want the commit written twice. The shortcut makes
exactly one attempt, from the same parser and plan, and only when nothing can block: the body is small, the token's lease
and the table's layout are cached, and every file has a receipt. It can answer only "landed", "unknown" or "not now". On
any other reply nothing has changed, and the ordinary path starts from the beginning. A refused commit is therefore
proposed twice, which admission already charges for.

It was a second implementation all the same. Each new check had to be made in the ordinary path and excluded in the shortcut, and the check
of reused column names showed how easily the second half is forgotten. There is now one chain of futures, in which each step says whether it
may block (`Steps`). A network thread hands such a step to a virtual thread; a caller that is free to wait runs it itself, and so keeps its
tenant and its priority. A refused commit is parsed and proposed once. This was done for the code's sake, and we expect no gain in the usual case.
We did not make the slow steps themselves asynchronous: a commit that must ask the store or be staged costs far more than a thread does.

## What it gave

One run each on a machine that other work kept at a load of 70 to 130, at 10,000 commits/s with Zipf's law:

| | CPU a commit, µs | p50 | p99 |
|---|---|---|---|
| before | 1,862 | 6.7 | 27.4 |
| applying off the loop, and the shortcut | 1,376 | 3.7 | 22.1 |
| and the Raft thread owning its sockets | 1,427 | 3.7 | 21.2 |

The third row shows no gain in total, within the noise of that machine. Its profile does: the Raft and transport threads
together fell from 16.3% to 12.1% of a node's CPU. On a quiet machine the third gave p50 2.5 and p99 14.3 ms.

## Two things that the averages hid

**The busiest tables took the long way.** The nodes' own histograms showed almost no slow entries, yet clients saw a p99
of 16 ms. Splitting the report by table gave the answer: the ten busiest had a p50 of 7.1 ms. A table sends a commit back
for a recheck when it has forgotten an object that is newer than the commit's file. On a hot table, compaction's output
is written, merged again and collected within seconds, so every file uploaded before that looked doubtful. Uploading
ahead of the clock makes this constant in the benchmark, but any writer that takes a few seconds would have met it. The
table now keeps one watermark for its own objects and one for writers'. The p50 of those tables fell to 3.4 ms, the same
as the rest.

**Most request keys need no look-up.** At 40,000 commits/s, finding that a key was new took 6% of a node's CPU. A UUIDv7
carries its time, so the head row keeps the latest time seen, and a later key is known to be new. That also spares a
cold table one of its two reads from disk.

## Old against new

`./tallyhouse bench commit --tables 30000 --seconds 15 --warm-up 20`, alternating on a quiet machine. Times are in ms.

| | `6e0ae50`, three runs | `bce9aac`, three runs |
|---|---|---|
| cores stolen | 0.03, 0.45, 0.02 | 0.01, 0.01, 0.03 |
| p50 | 2.88, 3.36, 2.63 | 1.97, 1.87, 2.05 |
| p99 | 13.86, 17.62, 12.46 | 5.69, 5.66, 5.82 |
| p99.9 | 28.50, 31.84, 39.81 | 10.10, 8.25, 8.28 |
| worst | 81.3, 72.8, 123.2 | 20.4, 12.4, 13.9 |
| nodes' CPU a commit, µs | 1586, 1590, 1554 | 1186, 1146, 1257 |
| generator late, p99 | 1.17, 1.43, 0.82 | 0.85, 0.88, 0.94 |

No commit was missed, and every check passed. The old commit's worst p99 came with the most stolen CPU, but its best is still over
twice the new one's worst. The table shows everything between the two commits, including [short time slices](scheduling.md) for the
nodes and the generator, and not this page's changes alone.
