# Draining a burst of engines

## The problem

On 32 cores at 5,000 writes a second, 9,000 engines came within 4 s. [Two fifths of them failed](where-the-time-goes.md#one-machine), while the nodes used 22 cores. The target is a p99 of 1 s, and **it is still missed by far.**

Three nodes on a few cores cannot show the fault, since two places are then all that a node has. One node on 8 cores can. We made the generator send a burst of 1,200 engines every 14 s to a fleet with 700 to 1,200 native tables, and switched variants between bursts.

    ./tallyhouse bench mixed --nodes 1 --steady --rate 1800 --burst 1200 --history-every 400 --stagger 2 --warm-up 10 --seconds 126 --seed 7

The generator shared those cores, and the machine's others were full. These runs were cut off before their final check of rows. **Nothing here was run on 32 cores, or with three nodes under load.**

## The width of long work

The first run lost 0.03 cores to the host. We have only its threads' CPU, so a burst's length is how long that stayed raised, to about 2 s. Long work had the usual priority throughout, since its guard had given up during the seeding.

| variant | bursts | length | cores in use, of 8 | long work's |
|---|---|---|---|---|
| the pool shrinks when short work waits, as before | 2 | over 13 s | 6.1 | 1.2 |
| the whole pool | 1 | about 8 s | 7.2 | 1.7 |
| and four shares for engines' commits | 1 | about 7 s | 7.2 | 1.6 |

So the old pool left two cores idle beside a backlog. At the usual priority the whole pool more than doubled the network threads' waits for a core, from 1.3 threads to 3.1. At the low priority, in that run's last seconds, they were 1.9.

**So we let the pool keep all its cores while long work has the low priority,** which we [later took back](#a-pool-that-narrows-to-three-places). We had meant to delete the control of its width. It stays for a node whose guard has given up, where nothing else protects short work.

A second run had the packed histories too, and lost 1.18 cores to the host, so its figures only rank roughly. Its tables' histories all fitted the cache, which a first visit's do not. Each row is one burst, and times are in ms.

| variant | engines, with the usual ones | their p50; p99 | a native commit's p50; p99 |
|---|---|---|---|
| the whole pool, and no rest during a tick; it began behind a backlog | 1,481 | 3,156; 12,689 | 23; 183 |
| the old pool, which began wide | 1,465 | 654; 6,697 | 6.5; 217 |
| **the whole pool, with the rest** | 1,753 | 1,636; 5,644 | 11; 117 |

That shows no gain from dropping the rest, so it stays. It does not settle what the whole pool costs a native commit: the median rose, and the p99 is noise.
The run's first three bursts came while the compilers took one to two cores and the guard was off for 23 s. They ran into each other, and 275 engines failed.

## The guard

It summed the waits of all low threads, so a tick that held a dozen of them for a third of a second looked like starvation. A wider pool would have made that worse.

| change | why |
|---|---|
| Long work is not starved while its own time and the cores' idle time come to an eighth of the cores. | The kernel leaves low threads a tenth beside busy ones. The median of nine servers had 1.6 idle cores of 8 when seven gave up. |
| One half second alone never ends the low priority. | A long tick can fill one. |
| The same measure counts as calm. | With idle time alone, a node whose bursts filled it half the time stayed off for 157 s. |
| The wait for the next try does not grow if the node itself used over half its cores. | That wait was the 23 s above. Only a unit test has seen this change. |

## Commits keep up with loads

With one share each, about two commits in five found their history evicted and fetched it again. They now have two shares. In `EngineBacklogTest`, 61% of the begun visits had ended after 12 s with one share, and over 75% have with two.
Three and four shares let nearly all end, but broke that test's bounds for later readers and for a large commit. More shares only for beginning a job gained nothing.
Such a commit no longer waits long enough to count as part of a backlog, so it now rests during a tick whenever a backlog exists.

The queue looked for jobs to begin after every slice, which was about 0.5 ms of a visit with a wide pool. It now looks when a job has come or gone, and at each tick.

## Packed histories

A profile of the old code with a wide pool gave a visit about 8 ms of long work, of which half was the history, and 3 ms of garbage collection. The cache held about 300 tables, with an object for each snapshot.
That is a fraction of a second of a burst, and a real engine takes seconds between its load and its commit.

A line of snapshots is now blocks of 64, compressed with LZ4. Their ids, times and schemas lie beside them, so that a request passes over a block without unpacking it. A throwaway program loaded tables of 1,000 snapshots with Spark's summaries from a catalog in memory.
These are its thread's least CPU in µs over 60 rounds, on a very busy machine.

| | before | packed | with ids and times beside the blocks |
|---|---|---|---|
| first load, gzip | 1,637, 1,491 | 2,192 | 1,600 |
| load after a commit, gzip | 186, 197 | 547 | 239 |
| load without gzip | 581, 597 | 965 | **821** |
| heap for a table, KB | 332, 368 | 130 | **149** |

**A single load is a little dearer.** The gain is in loads that need not be repeated. The old cache also reserved room for text that it might never write, so about three times as many such tables now fit, and nearly all of the 1,270 that engines visited did.
The collector used about 0.45 cores in a burst of the second run, against 0.8 in the first. Our first form unpacked every block for `metadata-log` when commits had many snapshots each.

## The generator

Its engines now accept gzip with a commit, use the one S3 front that their load names, and do not wait for a connection behind other engines' loads. Stock engines do all three. **Each makes a burst cheaper whatever the server does,** so figures from before and after are not of the same load.

## A pool that narrows to three places

[The commit's p99 doubled](where-the-time-goes.md#one-machine-after-the-wider-pool) on 32 cores, and the whole pool is the suspect. We tried a pool that narrows at the low priority too, but to three places and not two, so that engines would still be served in time.

    // Scheduler.tick
    queue.tick(isCrowded, LongWorkPriority.yields(), nowNanos);
    // RunQueue.tick, which takes `boolean yields`
    int floor = yields ? leastWidth + JOBS_PER_PLACE : leastWidth;
    ceiling = Math.clamp(isToBlame ? width * CEILING_FALL : ceiling * CEILING_RISE, floor, mostWidth);

It ran alternately with `a9660d4d` on 32 cores, in this order. Each pair shared a seed, from 101 to 103, and each finished run passed its check.

    ./tallyhouse bench mixed --steady --engines-together --rate 5000 --history-every 50 --stagger 8 --seconds 60 --seed 101

| pool | cores stolen | writes missed | commit, p50 and p99 | whole write | CPU | engines missed | their p50 and p99 |
|---|---|---|---|---|---|---|---|
| whole | 2.95 | 808 | 36; 333 ms | 379; 10,994 ms | 4.31 ms | 32% | 28 s; missed |
| three places | 4.31 | none | 34; 326 ms | 160; 6,562 ms | 3.95 ms | 49% | missed |
| whole | 0.01 | 58 | 7.8; 185 ms | 45; 3,006 ms | 3.94 ms | 0.3% | 11; 27 s |
| three places | 0.02 | none | 6.5; 137 ms | 29; 740 ms | 3.78 ms | none | 9.5; 24 s |
| whole | 0.02 | none | 8.6; 446 ms | 47; 3,801 ms | 3.88 ms | none | 9.5; 22 s |
| three places | | | cut off by our time limit | | | | |

Only one run of the variant was quiet, so we repeated the comparison with the seeds 201 to 203.

| pool | cores stolen | writes missed | commit, p50 and p99 | whole write | CPU | engines missed | their p50 and p99 |
|---|---|---|---|---|---|---|---|
| whole | 0.11 | 384, in the warm-up | 14.4; 188 ms | 111; 999 ms | 4.44 ms | 6.5% | 17 s; missed |
| three places | 0.03 | none | 7.0; 114 ms | 32; 724 ms | 3.97 ms | none | 12; 26 s |
| whole | 0.03 | 908 | 9.5; 146 ms | 52; 1,408 ms | 4.16 ms | 4.3% | 12 s; missed |
| three places | 0.02 | none | 5.9; 85 ms | 24; 387 ms | 3.86 ms | none | 8.8; 22 s |
| whole | 0.02 | none | 6.6; 74 ms | 31; 288 ms | 3.93 ms | none | 10; 23 s |
| three places | 0.03 | none | 5.3; 77 ms | 21; 307 ms | 3.71 ms | none | 10; 21 s |

**We chose three places, although its gain in p99 is not proved.** Its median lies inside the whole pool's range, and it lost the last pair. Both sides got faster from pair to pair and the variant always ran second, which favours it.
But in each of the four quiet pairs it had the lower p50 and the lower CPU. Nothing failed in its four quiet runs, while the whole pool refused native requests and failed engines in three of five.
[A later run](where-the-time-goes.md#release-060-against-earlier-ones) of three places did refuse requests in its warm-up.
So a low priority seems not to be enough. We take the reason to be that what a long job asks of the shards, the store and the collector runs at the usual priority.

The whole pool did much worse here than in the earlier runs, which had 91 to 161 ms and no missed write. We do not know whether the machine, the seeds or later changes are the cause.
The worst seconds of the run with 446 ms were 9, 10 and 15, and the burst begins at second 30. So the burst is not the only cause of the p99.

Before that, we tried to rank five variants in one run of 540 s, with another in each minute. **It gave no latencies.** Seeding grows with a run's length, and took 275 s, so our time limit ended the run just before its report. These variants therefore remain untimed.

| variant | change |
|---|---|
| the old pool | `Scheduler.tick` passes `isCrowded` alone. |
| four places | The same, with a floor of 32 for the ceiling. |
| a rest while crowded | `Intake` also stands back after a tick in which short work waited over 500 µs a wake-up, for at most half of all ticks. |
| a longer rest | `Intake` stands back until 80 ms after its queue has emptied, even if it is congested, for at most 600 ms of a burst. |

That run did leave counters for the whole pool's two minutes, taken while over 100 jobs waited. Its cores waited 0.07 cores' time for the host, and long work had the low priority.
Short work waited 170 to 410 µs a wake-up, which is close to the 250 that count as crowded. Long work stood back for 36 to 70% of a second's first tenth, and for 14% at most of any other.
Two of the three nodes counted as congested for 25 to 42% of that time. **A congested node does not stand back, so with the whole pool only the priority then protects short work.**

## What stands in the way

- **A burst is now bound by CPU.** On one node a first visit cost about 15 ms, and the generator 5 more, before the packed histories. Three nodes add two more copies of each upload and command. With ten spare cores, 9,000 visits still need about 20 s.
- **A first load costs 3 ms,** for reading, sending, listing and writing 250 KB of snapshots. Only text stored in the shard would remove that. Every commit would pay for it on three replicas, and it is not built.
- **A first visit has three commands:** the hold, the list's note and the commit. Holds still cost four rows each.
- **The compilers take one to two cores through a fresh node's first bursts.**
- **A reader whose credential may write still waits with the engines.** The benchmark's readers are such.
- We did not find out why loads of the two largest tables failed at full size, nor time a flood of DDL beside the wider pool.

[A later account of a visit](cost-of-a-visit.md) prices these.
