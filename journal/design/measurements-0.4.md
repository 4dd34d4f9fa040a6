# Measurements of 0.4.0 on one machine

These are the runs behind [Performance](../../docs/reference/performance.md), which has their commands. Each set ran on a fresh virtual machine with 32 cores.
Times are in ms, and a cell lists its runs in the order in which they were made. Every check of the answers passed.
The plain write's runs are those [without the ticks](write-cpu-account.md#a-quiet-run-and-the-ticks-removal), which `18b1df09` removed.

## Mixed traffic in a full-size catalog

The code was `3da74412`. Each run started from a copy of one saved catalog, and had a new seed.

| | p50 | p99 |
|---|---|---|
| commit of one file | 4.93, 4.56, 4.77 | 36.5, 38.8, 50.7 |
| whole write of one file | 14.7, 12.1, 12.8 | 159, 148, 157 |
| commit on a tick | 8.6, 8.4, 8.7 | 51, 51, 69 |
| commit between ticks | 3.8, 3.6, 3.7 | 29, 26, 31 |
| commits of the worst 10 s | 7.2, 6.3, 7.4 | 67, 63, 82 |
| writes of the worst 10 s | 26, 17, 19 | 195, 172, 182 |
| commit of 2 to 6 files | 5.5, 5.1, 5.4 | 39, 42, 53 |
| commit of 50 to 500 files | 51, 46, 50 | 199, 146, 176 |
| head | 4.0, 3.8, 3.7 | 30, 29, 26 |
| pin | 3.9, 3.7, 3.8 | 19, 20, 23 |
| listing of 1,000 files | 28, 22, 26 | 152, 293, 175 |
| create | 35, 30, 34 | 95, 114, 120 |
| load with its manifest list | 114, 56, 94 | 24,199, 15,974, 25,919 |
| an engine's append | 25,739, 16,654, 23,986 | 32,899, 30,949, 31,867 |

The CPU for a native write was 6,787, 6,314 and 6,544 µs, and the host stole 0.01 cores in each run. In the first run, 140 engines' commits failed: 127 with 429, 7 with 410 for an old key, and 6 with no reply.
Nothing else was missed in any run.

## An empty and a full catalog in turn

This is `bench flat` on `3da74412`.

| | empty | full |
|---|---|---|
| p50 | 6.28, 6.23, 6.45 | 6.44, 6.39, 6.21 |
| p99 | 12.03, 12.30, 418.56 | 12.58, 12.46, 11.47 |
| p99.9 | 15.35, 17.90, 629.76 | 17.38, 18.70, 16.00 |
| CPU a write, µs | 2,206, 2,127, 2,106 | 2,777, 2,638, 2,297 |
| cores that it used during the other's turn | 0.89, 1.08, 0.88 | 3.44, 3.51, 3.51 |
| cores stolen | 0.00, 0.01, 0.01 | 0.01, 0.01, 0.00 |

The full cluster used about 2.5 cores more than the empty one while it had no load. At 4,000 writes a second that would be 0.6 ms a write, which is the whole difference in CPU.
So the extra cost may be background work, and not dearer look-ups. It fell in the last turn, so it may be work that follows a start. We took no profile, and that is the next thing to do.

The empty cluster's third turn had a stall of 0.7 s, whose cause we do not know. Both clusters share one disk.

## The commit alone, as the catalog grows

This is one run of `bench scale`, on `706706b3` without the ticks. Seeding took 144 s for the live tables, and 161 s for the dropped ones.

| share of full size | p50 | p99 | p99.9 | CPU, µs | the largest node, MB |
|---|---|---|---|---|---|
| 0 | 2.73 | 6.86 | 9.38 | 1,767 | 4,108 |
| a third | 2.70 | 7.01 | 9.10 | 2,020 | 5,939 |
| two thirds | 2.66 | 6.50 | 8.82 | not kept | not kept |
| all | 2.56 | 7.86 | 12.92 | 1,939 | 6,384 |

The last p99 is 1.15 times the first. No cores were stolen in the three stages whose full report we kept. A restart took 12.8 s, and first commits to idle tables had a p50 of 6.00 and a p99 of 15.82.

## PostgreSQL

The code was `706706b3` without the ticks, so it lacked the write buffer's second column family. The host stole at most 0.04 cores.

| | CPU, µs | p50 | p99 |
|---|---|---|---|
| PostgreSQL, first run | 875, 911, 866 | 2.23, 2.22, 2.10 | 118, 137, 110 |
| two steps | 2,713, 2,720, 2,658 | 7.67, 7.60, 7.52 | 14.5, 13.9, 15.6 |
| PostgreSQL, second run | 771, 792, 804 | 1.89, 1.95, 2.06 | 18.7, 19.1, 19.7 |
| one call | 2,115, 2,106, 2,077 | 3.27, 3.22, 3.13 | 8.0, 7.6, 7.4 |

PostgreSQL had the same load in both runs, yet its p99 differs six times. Our idle cluster used 0.6 to 1.0 cores and the same disk meanwhile, so we suspect the method.
We did not search for either side's highest rate at a p99 of 25 ms. That comparison would be unfair until this tail is understood.

## One call

The code was `3da74412`. The last two runs were on another machine than the first. Each compacted and collected at least one file for each one written.

| cores stolen | p50 | p99 | p99 of the worst 10 s | CPU, µs |
|---|---|---|---|---|
| 0.00 | 2.71 | 7.26 | 7.42 | 1,798 |
| 0.37 | 3.32 | 9.26 | 10.06 | 2,261 |
| 0.01 | 2.89 | 7.74 | 8.78 | 1,903 |

## Incidents, ingest and SQL

Each ran once on `23a4b5b4`, and the host took under 0.1 cores on average.

| incident | quiet p99 | p99 of each second from the fault on |
|---|---|---|
| slow CPU | 14.7 | 451, 446, 315, 18, 17, and then 13 to 18 |
| slow disk | 14.5 | 18, 18, 33, 20, and then 11 to 15 |
| death | 13.1 | 866, 19, 21, 14, 13, 60, and then 10 to 13 |
| cut link | 14.7 | 16, 15, 16, and then 10 to 15 |
| rolling restart | 13.8 | 12 to 29 throughout |
| growth | 13.5 | mostly 13 to 25, with eight seconds of 50 to 278, and four more of 35 to 78 |

Both slow faults did bite, because the slow node led nothing at the end. After the cut link, all three nodes still led shards, and no figure shows the fault.
That is what a working detour should look like, but a cut that failed would look the same. The benchmark should report the detours.

Ingest took 494,802 events a second. The time until a post was visible had a p50 of 13.3 and a p99 of 254.

A small query had a p50 of 59.8 and a p99 of 93.2. Later in the same run, beside twelve long queries, it had 46.4 and 64.1, so the first figure probably includes cold code. Fifty tenants got 66.9 queries a second, at a p50 of 107.

## Against earlier code

Each turn ran the mixed load, then the peak rate, then the plain write. The new code was `3da74412`, and the old code went first in each pair.

For the first two loads, the old code was release 0.3.0 (`17f3e3c5`) with its classes renamed and a metric for stolen time. We gave it the seeding of the steady state, and the generator's two later fixes, `798a3359` and `59296b8a`.
So both sides send the same load in the same way. For the plain write, `283c433` ran its own generator, which has no steady state, sends no receipts and does not report stolen cores. Part of that difference in latency may therefore be the generator's.

| load | | old | new |
|---|---|---|---|
| mixed | cores stolen | 0.02, 0.01, 1.53 | 0.01, 2.05, 0.01 |
| | native writes missed, of 180,000 | 5,266, 8,988, 5,486 | 0, 0, 0 |
| | commit of one file, p50 | 9.0, 9.8, 21.9 | 4.0, 7.4, 4.1 |
| | its p99 | a miss | 36, 105, 34 |
| | whole write of one file, p50 | 91, 95, 252 | 10.5, 27.0, 10.9 |
| | its p99 | a miss | 131, 267, 140 |
| | commit of 50 to 500 files, p99 | a miss | 138, 294, 142 |
| | head, p99 | 4,172, 4,114, 3,056 | 19, 78, 22 |
| | pin, p99 | 2,597, 2,617, 2,071 | 14, 51, 14 |
| | load with its list, p99 | 27,197, 26,100, 30,015 | 12,894, 30,556, 15,950 |
| | an engine's append, p50 | 23,052, 19,481, 20,840 | 15,557, 28,639, 15,974 |
| | engines missed, of about 5,400 | 174, 97, 69 | 0, 299, 0 |
| | CPU, µs | 8,063, 7,993, 9,643 | 5,678, 5,996, 5,712 |
| peak rate | cores stolen | 0.02, 0.01, 0.13 | 0.01, 0.16, 0.01 |
| | commit, p50 | 4.5, 5.0, 5.4 | 2.8, 3.1, 2.9 |
| | commit, p99 | 33.3, 27.3, 45.0 | 8.6, 11.1, 8.4 |
| | whole write, p99 | 62, 61, 108 | 17.7, 22.2, 18.1 |
| | CPU, µs | 2,190, 2,206, 2,208 | 1,817, 1,845, 1,794 |
| plain | cores stolen | not reported | 0.00, 1.49, 0.00 |
| | commit, p50 | 15.3, 13.3, 24.1 | 2.2, 2.9, 2.1 |
| | commit, p99 | 85, 87, 115 | 5.9, 10.7, 6.0 |
| | upload, p99 | 67, 64, 95 | 7.4, 12.1, 7.3 |
| | CPU, µs | 4,942, 4,788, 4,679 | 2,242, 2,594, 2,159 |

Nothing was missed at the peak rate or in the plain write. At the peak rate, both sides compacted and collected at least one file for each one written.
The old code gave status 500 in its first mixed run, and the new code never did.

The burst has little slack. Losing two cores was enough to make 299 engines fail, which is more than in any run of the old code. That code refused native writes instead.
