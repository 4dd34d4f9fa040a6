# Fewer loops, a tick, and the upload's waits

## The problem

A write in two steps cost 2.6 to 2.9 ms of CPU on three nodes at 4,000 a second, and its commit had a p99 of 7.3 to 9.5 ms. A prototype with one loop a node and a tick of 1 ms
did the essential work for 0.35 ms, and thread pools made it 51 to 64% dearer. We aimed at 1.0 ms, and at a p99 of 5 ms for the commit and 10 ms for the whole write.

A profile in the steady state, on four crowded cores at 700 writes a second, gave these shares without the compiler:

| threads | share |
|---|---|
| applying, as leader and as follower | 16% |
| the garbage collector | 14% |
| the store's writer | 10% |
| the S3 port | 8% |
| the transport, mostly for uploads | 8% |
| Raft | 8% |
| the API's port | 7% |

## What we changed in the code

None of these was timed by itself on a cluster. The shares are those of the replaced code in that profile, and so bound each gain.

| change | share before |
|---|---|
| A lap's index edits lie in a few arrays, and only readers sort them. The cache of recent rows is gone. | 2.5% in the writer, and part of the collector's 14% |
| The relay handles a batch of uploads as one: one message, one answer, and one vote of its own. | about 1% |
| The relay's timer runs on the thread that has its sockets. | 0.8% |
| A commit's fingerprint is taken without a sorted copy, and its statistics' columns are indexed once. | about 1% |
| An S3 client's `Authorization` header is parsed once for each session. | under 1% |

We meant to read a commit by streaming, straight into the bytes that are logged. But building its JSON tree was only 0.4% of the profile, and all of reading, fingerprinting and planning it
was 3.6%. A second reader for that would have had to repeat every rule about bounds, so we did not build one.

## The upload's waits

An upload could wait four times: 2 ms for the relay's gap, 0.5 ms for the transport, 2 ms for the holder's next sync, and 0.5 ms for the transport again. Only the first gathers
anything that the others do not. So the transport's wait is gone, and syncs are 1 ms apart. The relay's own vote is the third copy, and now waits up to 2 ms for a sync that happens anyway.
That costs up to 2 ms while one of the other holders is slow or dead. Uploads through a node that is no holder lose the transport's sharing of packets, which we did not measure.

## Threads: twelve variants

Commit `19c2c8e1` has each variant behind a property, and `e4a0e79e` removes them. All have the changes above, but for the relay's timer. Each ran once, on 32 cores:

    ./tallyhouse bench commit --skew 0 --rate 4000 --tables 2400 --warm-up 22 --seconds 14

This is not the steady state, and **the host took up to 14 cores away, so only the last run's latencies can be trusted.** The generator does the same work in every run,
so its CPU shows how slow the host was. CPU is in µs a write. *The front* is the threads of HTTP, the transport and the relay's timer.

| | variant | nodes' CPU | the generator's | front over generator | cores stolen | commit p50 / p99, ms | whole write p50 / p99 |
|---|---|---|---|---|---|---|---|
| 0 | four HTTP loops, with the transport's wait | 2,466 | 737 | 1.29 | 8.3 | 7.6 / 607 | 19 / 1,042 |
| 1 | without that wait, as are all below | 2,599 | 728 | 1.48 | 13.9 | 33 / 168 | 76 / 329 |
| 2 | two loops, one shared with the store's peers | 2,159 | 737 | 1.03 | 14.0 | 32 / 102 | 80 / 208 |
| 3 | one shared loop | 1,922 | 624 | 0.91 | 8.0 | 18 / 763 | 53 / 2,818 |
| 4 | 3, with one applying thread | 2,277 | 741 | 0.95 | 0.5 | 6.6 / 76 | 20 / 150 |
| 5 | 4, and the loop sleeps until a tick of 1 ms | 2,101 | 635 | 0.85 | 3.1 | 7.6 / 39 | 21 / 89 |
| 6 | 4, with Raft's rounds on a tick of 1 ms and spares at 10 | 1,902 | 598 | 1.07 | 3.4 | 5.2 / 345 | 14 / 807 |
| 7 | 4, and the leader applies on Raft's loop | 1,985 | 614 | 1.00 | 1.1 | 4.8 / 71 | 13 / 137 |
| 8 | 6, with HTTP, peers, Raft and applying all on one loop | 1,900 | 636 | | 0.0 | 15 / 2,062 | 36 / 2,329 |
| 9 | 4, under G1 | 2,704 | 717 | 0.93 | 1.7 | 9.1 / 85 | 27 / 175 |
| 10 | one loop for S3 and the store's peers, one for the API, one applying thread | 2,327 | 621 | 1.04 | 0.0 | 3.0 / 10.8 | 7.2 / 17.7 |
| 11 | 1, with one applying thread | 1,669 | 432 | 1.47 | 0.0 | 1.9 / 4.5 | 5.2 / 8.9 |

Every acknowledged write was there exactly once in all twelve. What we take from them:

- **Fewer loops do save CPU:** about a third of the front, which is an eighth of a write.
- **One loop cannot carry our code.** It was 67 to 87% busy in variants 3 to 7, and 90% in variant 8, whose p99 was two seconds with no core stolen. The prototype's loop had far less to do for each write.
- **Applying on Raft's loop gained little.** Those threads together took 0.65 of the generator's CPU, against 0.71 and 0.75 apart. That is about 2% of a write, and a hung disk would stop heartbeats.
- **The ticks' gains were within the noise.** At 1,333 writes a second a node, a millisecond gathers little more than one.

## What we chose

The number that we serve is a p99, and a third of real writers flush at the same moment. By arithmetic, such a burst lasts twice as long on half the loops. So both ports share a loop for every three cores,
the store's small writes have one thread of their own, and applying stays off Raft's loop. That is nearest to variant 11, though with the usual applying threads.

**The aim of 1.0 ms is missed.** Variant 11 met both aims for latency, in one short run outside the steady state, at 1.67 ms. It also made 1.7 flushes a write, where earlier runs made about 1.2.
Its threads took, in µs a write: HTTP 425, Raft 241, applying 209, the store's writer 168, the transport 166, the log 160, and the compiler 104. That is nearly five times the prototype, and still flat.
We have not timed the old and the new code alternately.

What is left to try is to keep few loops, and hand requests to a pool only while a loop is behind. That might have both the saving and the bursts.
