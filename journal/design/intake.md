# Where short requests wait

## The problem

During `bench mixed` with a burst of engines, at 3,000 writes a second, a small commit's p99 was 85 to 96 ms. The target is 15, at 5,000 a second. [The scheduler](one-scheduler.md) also missed
several bounds that the older queues had met, because it let any number of short requests begin.

We blamed the engines, and listed ten places where their work might delay a commit. **That guess was wrong.** The worst ten seconds were hardly worse than the whole run, so the cause had to be
present all the time. It is the *tick*: a third of the writers flush on the wall clock's second, so 1,000 writes fall due at once. On one node with five cores and no large burst, commits on a tick had a median
of 50 ms, and the others 3.7.

At about 2 ms of CPU a write, a tick is 2 s of work, or over 60 ms on all 32 cores. So **no order of service can meet the whole write's target of 30 ms on this load.** At 5,000 a second, a write would have to cost under 0.6 ms,
the generator's share included. What we can choose is who waits. Until now everybody did, since commits and heads queued behind the tick's uploads on every thread.

The generator had the same fault. It sent uploads and commits on the same threads, and started a virtual thread for each write. `798a3359` mends that. In one run each on five full cores, it moved the commit's p99 from 132 to 122 ms.
On 32 cores the old code still had [a p99 of 92 to 99 ms](#all-changes-together) with it, so the gain is not the generator's.

## The design

A node keeps a window of short requests under way, and the rest wait at its door, by tenant in turn. In a burst only uploads wait. If the node stays behind, all short requests do.

| option | verdict |
|---|---|
| A fixed number of slots | It was a setting in 0.3.0. A number that is small enough for a tick would throttle a cluster with slow links. |
| The least latency of the last few seconds, times the rate | Under a lasting overload the least latency includes the queue, and the window grows without end. Not built. |
| **The latency with the window half full, times the rate, times 1.8** | If the second half adds no throughput, the window shrinks. If the time is all distance, it grows. |

The model in `OverloadTest` found four faults in the first version.

- Waiting until most requests were late let one heavy tenant put thousands of commits into a fair shard, where they delayed nobody else. A third is now enough.
- When a link went from 0 to 80 ms, the window lowered the rate that it was sized by, and a third of the uploads were refused. The estimate of the rate now does not fall in a queue's first second.
- Halving the window to measure it delayed requests on a slow link that had no backlog. It is now halved only while there is one.
- One tenant's burst was judged against the whole node's rate, although it gets only its share.

Reading found another. An upload that is paused for its tenant's limit, or whose body comes slowly, would have held a place. So a request takes its place only when it is ready, and a streamed upload is long work.

## Twelve variants in one run

The commit "Put variants of the handling of a tick behind switches" has them, and "Remove the variants of the handling of a tick" removes them. Each second of the wall clock used the next variant, so each had five ticks
of the same run, alternately. We ran this on 32 idle cores, once with event loops that both ports share, and once with loops for each port:

    ./tallyhouse bench mixed --rate 3000 --history-every 200 --warm-up 35 --seconds 60 --seed 7

A cell has the p99 of a commit of one file, and then of its whole write, in whole milliseconds. *Standing back* means that long work has one place while uploads wait.

| window | shared loops | and standing back | separate loops | and standing back |
|---|---|---|---|---|
| none | 34; 101 | 27; 102 | 47; 141 | 43; 88 |
| by Little's law, at least 48 | 10; 164 | 14; 145 | 9; 110 | 11; 129 |
| 48 | 13; 153 | 12; 139 | 9; 137 | 10; 129 |
| 24 | 10; 211 | 9; 190 | 8; 193 | 8; 183 |
| 96, and no upload begins beside 24 commits | 18; 131 | 14; 118 | 14; 101 | **12; 92** |
| 96, and none beside 12 | 34; 143 | 11; 120 | 12; 111 | **9; 105** |

A small window only moves the wait into the upload, and adds to it, since the store's batches shrink. Holding uploads back by the number of *commits* under way gives most of the gain for much less.
We chose a point between the two bold cells. Our rule also always lets 16 uploads run, or a stuck shard's commits would stop them all.

On five cores we also tried long work and followers at nice 10. That run was good, but it changed the loops too, and [niceness has starved compaction before](compaction.md). We left it out.

## With the engines' burst, and other loads

These are single runs on 32 idle cores, with the second row's window, separate loops and standing back.

| load | result |
|---|---|
| `mixed --steady --engines-together --rate 3000 --history-every 20 --seconds 60` | The commit's p99 was 26 ms, and 36 in the worst 10 s. The whole write's was 181, and a head's 22. Engines took 21 s at the median, and a reader's load had a p99 of 20 s. |
| `noisy --rate 2000 --history-every 200 --seconds 6 --warm-up 25` | The commit's p99 was 24 ms in the first quiet window and 8 in the last. Beside backfills it was 11, a flood of tables 27, the crowd 34, huge commits 66, and all four 26. Nothing honest was refused. |
| `overload --capacity 25000 --skew 0 --warm-up 10 --seconds 6` | 47,000 commits a second arrived and all were acknowledged. Light tenants had a median of 222 ms and a p99 of 650, where the target is 100. The nodes stalled for memory 63 times. |
| `commit --no-live-uploads --tables 1 --tenants 1 --rate 20000` | The leader's applying thread was 97% busy, and the backlog grew to 10 s. Nothing was refused. One table takes about 12,000 commits a second, and the target is 30,000. |

The machine used 19 cores in the half of the mixed run before the burst, and 25 in the other. Long work went from 3.1 cores to 4.9, so the pools were near their floor. **ZGC went from 1.0 to 3.0,** and stalled threads 13 times.
So a core of long work brings two more with it, and a larger pool could make a burst about twice as short at best, on a machine with no core left for commits. We left the floor alone.

Three more changes came of these runs. Only tests show them, and each test failed without its change.

- About 50 listings and loads got 429 from a shard in the burst. We take the cause to be that a leader's long queries were one kind of work among ten, although they serve all the others. In the model they waited 5 s. They now have eight shares.
- A large tenant's readers wait in the same line as its engines. Jobs that trickle in after a burst now get a line of their own. The mixed run had this, and its p99 did not move: one reader in fifteen arrives
  within the burst's four seconds, where nothing tells it from an engine.
- Earlier runs of `bench noisy` refused one or two honest commits for memory. The budget counted a large request for a moment before refusing it, and a small one that came just then found no room.

## All changes together

    ./tallyhouse bench mixed --steady --engines-together --rate 3000 --history-every 10 --seconds 60

We ran `798a3359` and `c258d4ef` alternately, three times each, on 32 idle cores. Both have the mended generator. The second has the window, and also the [shared ticks](write-cpu-account.md)
and the [cheaper requests of engines](engine-requests.md), so these runs do not say what each gained. Times are in ms unless a row says otherwise.

| | before | after |
|---|---|---|
| cores that the host took away | 0.56, 0.20, 0.15 | 0.10, 0.21, 0.01 |
| cores used by the nodes | 20.3, 18.6, 18.7 | 18.0, 17.8, 16.6 |
| CPU for a native write | 6.76, 6.22, 6.22 | 5.96, 5.97, 5.52 |
| commit of one file, p50 | 7.3, 5.9, 5.7 | 4.8, 5.0, 4.3 |
| its p99 | 99, 92, 99 | 38, 73, 32 |
| whole write of one file, p50 | 20.1, 14.7, 14.3 | 12.4, 13.5, 10.7 |
| its p99 | 200, 171, 184 | 152, 171, 130 |
| all commits in the worst 10 s, p99 | 134, 121, 154 | 57, 127, 53 |
| all whole writes in the worst 10 s, p99 | 323, 223, 273 | 195, 245, 167 |
| commit of 2 to 6 files, p99 | 102, 95, 109 | 41, 80, 32 |
| commit of 50 to 500 files, p50 | 89, 75, 73 | 60, 59, 52 |
| its p99 | 512, 542, 519 | **2,074, 829,** 526 |
| head, p99 | 79, 70, 69 | 23, 33, 20 |
| pin, p99 | 46, 45, 48 | 15, 27, 15 |
| listing of 1,000 files, p99 | 1,072, 1,174, 169 | 276, 189, 129 |
| create, p99 | 237, 178, 338 | 131, 129, 90 |
| a reader's load, p99 in seconds | 24.8, 27.0, 25.5 | 11.4, 11.4, 6.9 |
| a load with its manifest list, p50 | 464, 216, 234 | 75, 62, 45 |
| its p99, in seconds | 36.6, 28.5, 35.1 | 21.0, 17.7, 14.3 |
| an engine's load and append, p50 in seconds | 28.2, 26.3, 28.9 | 16.5, 16.6, 13.4 |
| its p99, in seconds | 37.1, 35.0, 37.2 | 30.0, 25.7, 21.8 |
| engines that failed in the burst, of about 5,400 | 78, 32, 155 | 0, 0, 0 |
| listings whose snapshot had expired | 14, 0, 14 | 30, 8, 11 |
| native commits that failed in the warm-up | 0, 0, 0 | 0, **11,** 0 |

No timed native write failed, and every run found each acknowledged commit exactly once. This load has no timed append outside the burst. **Every target in the table is still missed.** Two things got worse.

- The tail of large commits was longer in two runs. A run has only about 190 of them, so its p99 is the second slowest. We [later found the cause](engine-backlog.md).
- In the second run, 11 commits, 5 loads and the release of a pin got status 500, because their shard did not confirm them. At least four shards were involved. The commits and loads were all in the warm-up.
  The virtual cores waited 125 s in all for the host during that run, against 11 and 3 s in the other two. But the old code's first run waited 132 s with no such error. We have no logs of it, but [a short pause of one node](../bugs/a-deposed-leader-answers-500.md) gives the same errors.

## A real overload escapes the window

Light tenants' 222 ms contradicted the model, so we logged the window of one node on five cores under `bench overload`. It grew from 48 to between 3,000 and 8,000, and mostly nothing waited. The model's queue is in the shard,
but the real one is in the event loops, which read a thousand sockets before they write any reply. Requests therefore pass in waves. Congestion ended in each lull, and half of a grown window was itself a queue.

"Measure a congested node's quiet time with a small window" tries a cure, and the next commit removes it. Congestion there lasts through a lull, and the quiet time is taken with only 24 requests under way.
Its first form acknowledged 12,000 and 8,900 commits a second in two runs, but light tenants still had medians of 294 and 317 ms, and the window still grew past 2,000. Its last form probes for longer.
Our only runs of that form and of the code before it were on starved cores, and cannot be compared. We left it out, since its cost in throughput is unknown. The next thing to try is for a loop to write replies between its reads.

We later ran that last form and the code without it alternately, as one node on eight shared cores:

    ./tallyhouse bench overload --nodes 1 --capacity 9000 --skew 0 --warm-up 10 --seconds 6

| | without the cure | with it |
|---|---|---|
| commits acknowledged a second | 14,378, 14,665, 6,748 | 9,263, 12,189 |
| light tenants' p50, in ms | 300, 345, 666 | 211, 78 |
| their p99, where the target is 100 | 839, 984, 1,644 | 665, 461 |

The machine was busier during the third pair, and we stopped its second run before it ended. The cure cost a sixth to a third of the throughput and still missed the target by far, so it stays out.
`BusyLoopTest` now shows the fault in a model of one such loop. The cure passes that test, so passing it is not enough. The limit is one pass over the sockets that only reads and queues, about 30 ms for 3,000 of them in that model.

## A bound that stays missed

`SharedCoresTest` wants a flood of short commits that fills every core to get at most twice the CPU of a flood of large ones. Another of its cases wants that flood to get three quarters of the cores. Both cannot hold.
We kept the second, since giving long work a third of an overloaded node would slow every light tenant's commits.

## Taking the waves out of the loop

[A later window](../bugs/a-flood-widens-its-own-window.md) held a flood, but light tenants still had a p99 of 365 to 806 ms. A smaller window had cost throughput, so we left its size alone, and changed two other things.

- **A network thread runs all its tasks before it reads again.** So a light request waited for a window's worth of the flood's work to be read, and for another to be answered. A request that has waited for its turn
  now begins and replies through its loop's `LoopBacklog`, which takes tenants in turn and lets the loop read after each millisecond. A request that has not waited never meets it.
- **Congestion was proved by late replies, and by then the first wave had begun whole.** A node is now *swamped* as soon as a tick finds two windows of commits under way, and either none has ended or the latest took twice the usual time.
  The count alone would not do, since a shard with no leader also collects thousands. Declaring congestion at once would shrink the window for 0.3 s after every honest burst.

One node had five cores and the generator five others. The machine's other 22 were very busy. These are single runs, of `4c02d3cf` and `e993320f`.

    ./tallyhouse bench overload --nodes 1 --capacity 9000 --skew 0 --warm-up 3 --seconds 6 --tables 400 --tenants 10 --rate 200

| | before | after |
|---|---|---|
| cores that the host took away | 0.34 | 0.07 |
| light tenants' p50, in ms | 178 | 7.1 |
| their p99, where the target is 100 | 415 | **36** |
| their p99 before the flood | 7.4 | 4.2 |
| commits acknowledged a second | 10,589 | 13,734 |
| refused | 8,395 | 17,215 |

The second build also has cheaper commits, which may explain its rate. We did not time the two changes apart. In `BusyLoopTest`, whose model has no backlog, the second alone brings a flood's first moments under 100 ms.

**The bound of 1.2 times the quiet p99 plus 1 ms is still missed,** by six times. The flood fills the node's cores, and a light commit shares each log entry and its sync with it. To meet the bound, a node would have to leave much of itself idle while it refuses work.
A flood of uploads, or of commits of over 16 KiB, does not yet go through the backlog.

We also ran `bench noisy --only table-flood,connections --rate 500 --history-every 400 --seconds 15 --warm-up 50` once on `e993320f`, on ten such cores, of which the host took 0.53. No honest request was missed.
A commit of one file had a p99 of 58 ms in the first quiet window, 47 beside the flood of tables, 52 beside 10,000 connections, 42 beside both, and 26 in the last quiet window.
That meets the bound against the first quiet window and misses it against the last, so **the run does not settle it:** the nodes were still warming up. Several other kinds of request missed it against both.
