# Measurements up to 0.3.0

The manual's [performance page](../../docs/reference/performance.md) gives one figure for each thing. This file keeps the runs behind its older figures as they were first
reported, with their commits, the worse runs and those on overloaded machines. "This release" means 0.3.0.

## The whole write on nine machines

```
./tallyhouse bench commit --steady --skew 0 --rate 10000 --tables 30000 --seconds 120 --part N/3 --start-at T
```

One run of `46b36c2`, on nine servers and three generators of 8 virtual cores. Their traffic goes through tunnels, which take about
a core of each server. **Their hosts took up to 2.9 cores away from a server, so the tail says more about them than about Tallyhouse.**
The catalog held only the busy tables, and snapshots and request keys lasted 30 s. Times are in ms.

| | measured | target |
|---|---|---|
| commit p50 / p99 / p99.9 | 9.2 / 94 / 158 | p99 10, p99.9 25: **missed** |
| whole write in two steps, p50 / p99 / p99.9 | 29.5 / 169 / 380 | p99 20: **missed** |
| a bare round trip, p50 / p99 | 2.5 / 23 | |
| floor of a commit: two median round trips and a sync | 5.5 | |
| nodes' CPU a write, ms | 3.26 | 0.5: **missed** |
| packets and flushes a write | 7.0, 1.03 | 5, 0.7: **missed** |
| files compacted and objects collected a write | 1.01, 1.05 | 1 |

No timed write was refused, each was there exactly once, and no work had been due for more than 3 s at the end.
[The journal](write-path.md) has the profile, and the other runs, whose p99 was 28 to 197.

## Mixed traffic on nine machines

```
./tallyhouse bench mixed --rate 10000 --history-every 10 --warm-up 60 --seconds 40 --part N/3 --start-at T
```

**Nine machines do not carry this load, and every target for it is missed.** In one run of `e68ec02` with 18 shards, which did not reach the steady state, a write
cost 4.7 ms of CPU and the servers were full. The one generator whose report we have saw 5.7% of its commits refused, and a tenth of its listings refused or expired.
The median commit took 34 ms, an upload's p99 was 3 s, and compaction fell behind. Every answer was right.

## Machine and method

For the rest of this page, one virtual machine ran three nodes and the load generator, and nothing else: 32 AMD EPYC vCPUs, 125 GiB, one ext4 disk, Java 25.
Its host is shared and sometimes takes CPU away, which raises p99. "Cores stolen" is the `steal` time in `/proc/stat`, averaged
over a run's timed part.

Commits go through HTTP with tokens, to three replicas with fsync, in an open loop, and are checked afterwards.
[Benchmarks](../../docs/internals/benchmarks.md) has the method. Each section names the commit that it measured. Times are in ms.
The sections on `f2bf85a` measured the write path of 0.2.0. A section has this release's fixes only if it says so, and the others are older.

## The whole write on one machine

```
./tallyhouse bench commit --steady --skew 0 --rate 4000 --tables 2400 --seconds 40
```

These are three runs of release 0.3.0's nodes, on a small catalog whose tables hold 1,000 snapshots each. No commit was refused.
The host took 0.7 cores away during the first run. Times are in milliseconds.

| | the three runs |
|---|---|
| commit p99 | 9.5, 7.4, 7.3 |
| whole write p99 | 24.2, 18.8, 18.2 |
| nodes' CPU a write | 2.93, 2.86, 2.59 |

A write in one call (`--one-call`) at 3,300 a second costs 2.5, 3.1 and 2.5 ms of CPU, with a p99 of 15, 50 and 15 ms, and none is missed.
The host took several cores away during the second run. [The journal](small-file-check.md) has the method.

## The commit alone

```
./tallyhouse bench commit --no-live-uploads --skew 0 --rate 10000 --tables 6000 --warm-up 20 --seconds 10
./tallyhouse bench commit --no-live-uploads --tables 1 --rate 10000 --warm-up 15 --seconds 8
```

Three runs of each, in a small catalog, with files uploaded before the clock started. The first load, on `f2bf85a`, ends before compaction begins.
The second ran on `2006bf9b`, with this release's fixes, and its third run lost the most time to its host. Between those runs 0.2.0 refused 3,180, 6,395 and 0.

| 10,000 commits a second | to 6,000 tables | to one table |
|---|---|---|
| p50 | 2.15, 2.25, 2.07 | 16.8, 17.1, 61.4 |
| p99 | 5.21, 5.18, 4.84 | 134, a miss, a miss |
| refused, the warm-up included | none | 166, 6,394, 18,596 of 178,993 |
| nodes' CPU a commit, µs | 696, 721, 654 | 742, 750, 833 |
| target | 250 µs: **missed** | 20,000 a second with none refused: **missed** |

## Loading a table

```
./tallyhouse bench load --files 20000 --loads 300
```

Three runs of `f2bf85a`, each load after one more native commit. A manifest list is rendered when it is first read, so an engine waits for the second row.

| | p50 | p99 |
|---|---|---|
| the load | 7.4, 8.5, 7.7 | 18, 22, 19 |
| the load, and reading its manifest list | 31, 36, 31 | 89, 108, 105 |

When 1,450 engines each load and append to a table of 1,000 snapshots within 4 s, beside 1,000 native writes a second, an engine waits 0.7 to 1.3 s at the
median. In three runs on 32 cores its p99 was 1.3 to 2.5 s, which **misses** the target of 1 s.
[The journal](history-blocks.md#a-burst) has the command and the profile.

## Beside faults

```
./tallyhouse bench faults --seconds 10
```

One run of `73eec6c` at the `peak` load, with 1.9 cores stolen; see [the method](../../docs/internals/benchmarks.md#faults). The quiet p99 was 11.2 ms.

| | measured | target | |
|---|---|---|---|
| p99 beside a follower whose syncs take 100 ms more | 9.7 ms, or 0.87 times | 1.5 times | met |
| a silent leader's tables commit again after | 1,117 ms | 1.5 s | met |
| other tables' commits missed meanwhile | 0 of 64,473, with a p99 of 36 ms | 0 | met |
| p99 while a node is rebuilt from an empty disk | 24.9 ms, or 2.22 times | 2 times | **missed** |

The rebuild took 40 s, of which the load covered the first 20, and the catalog held under a million commits. On the shards that
the node does not lead, p99 was 20.8 ms. There is no profile of the miss. At 2,000 commits a second on an overloaded machine, it was 36 times.

## A growing catalog

```
./tallyhouse bench scale --skew 0 --seconds 30 --warm-up 12
```

One run of `bce9aac`, of 11 minutes, with at most 0.02 cores stolen: the `peak` load on 30,000 busy tables, before and after seeding
300,000 more, with 20 million snapshots and files, and a million dropped tables. One copy then took 8,388 MB. Seeded files were never
uploaded, and their tables are neither compacted nor audited; timed commits name real files. See [the method](../../docs/internals/scale-benchmark.md).

| | busy tables alone | full size | target at full size | |
|---|---|---|---|---|
| commit p50 | 1.87 | 2.10 | 3 | met |
| commit p99 | 5.87 | 6.64 | 10, and 1.1 times the first plus 0.5, or 6.95 | met |
| commit p99.9 | 9.82 | 21.49 | 30 | met |
| refused or unanswered, of 299,976 | 0 | 0 | 0 | met |
| nodes' CPU a commit, µs | 877 | 1,268 | | |
| first commit to an idle table, p99 | | 9.54, or 1.44 times | 2 times a busy one's | met |
| head, p99 | 9.74 | 9.46 | 5 | **missed** |
| pin, p99 | 10.23 | 8.69 | 10 | met, but **missed** in the small catalog |
| listing 1,000 files, p99 | 17.20 | 19.68 | 50 | met |
| the largest node's resident memory, MB | 4,686 | 6,554 | 8 GB | met |
| restart after `kill -9`, until caught up | | 9.4 s | 15 s | met |

Every acknowledged commit was there exactly once. Not everything is flat: p99.9 more than doubled, CPU a commit rose by 45%, and the worst second
at full size had a p99 of 41.15. [RocksDB's compactions](growing-rows.md) are paced, and 30 s do not show that they keep up at
that pace. An earlier run, of `268e044` before the pacing, missed the target with a p99 of 12.4.

## Other loads

One run each of `bench commit --no-live-uploads`, of 10 to 15 s, in a small catalog. None was refused a commit.

| load | commit | p50 | p99 | target | |
|---|---|---|---|---|---|
| `--skew 0 --rate 40000` | `f9e6a95` | 5.6 | 25.0 | 50,000 a second for 30 s with p99 25 | **missed** |
| `--skew 0 --rate 50000`: 46,382 a second were acknowledged | `ca9a9ca` | 139 | 932 | the same | **missed** |
| `--tables 1 --rate 5000` | `ca9a9ca` | 3.8 | 18.5 | none refused | met |
| `--tables 6000 --skew 0 --tick-ms 1000`: 10,000 at once, each second | `ca9a9ca` | 101 | 213 | | |

At 50,000 a second the nodes' two HTTP threads were the limit, and they now have four. A commit then cost 482 µs over the three
nodes: 43% applying it, 17% RocksDB's own threads and about a fifth HTTP. Iceberg's reference catalog, given raw requests and no
replication, took 2,231 a second in an earlier run on the same kind of machine; 40,000 is 18 times that.

## The `everyday` load

```
./tallyhouse bench steady
```

One run, of `c660c9a` with the change of `1dd8138`: 1,000 commits/s for eight retention periods, with uploads, compaction and readers. It
exits with 0. **The machine was not quiet:** its load average was 197 to 249, and the benchmark had priority over the rest (nice -10).

| | measured | target | |
|---|---|---|---|
| commit p50 / p99 / p99.9 | 3.70 / 17.7 / 67.3 | p99 15 at full size | **missed** |
| refused or unanswered, of 239,074 | 0 | 0 | met |
| live files in a partition of the busiest table | 271 | under 500 | met |
| last quarter over the third: snapshots, live files, garbage | 1.01, 1.01, 0.94 | at most 1.2 | met |
| the same: store bytes, catalog bytes, heap | 0.98, 1.08, 0.96 | at most 1.2 | met |

The run before it, with [merges at a low priority](compaction.md#priority), reached 1,810 files and refused 9 large commits.
A run of 120 s is too short for the heap, whose bounded caches take minutes to fill.

## Expiry and collection

```
./tallyhouse bench cleanup --snapshots 1000000 --objects 600000 --seconds 110 --warm-up 10
```

One run, of the store and collector of `c660c9a`, beside 2,000 commits/s to other tables. **The machine was not quiet:** its load average was
190 to 230, the benchmark had priority over the rest (nice -10), and a profiler sampled one node during collection.

| | measured | target | |
|---|---|---|---|
| collection of 589,200 objects | 22,861 a second | 20,000 | met |
| other tables' p99 meanwhile | 7.08 to 23.6, or 3.34 times | 1.25 times | **missed** |
| expiry of 1 million snapshots | 100,694 a second | 100,000, for 10 million | see below |
| other tables' p99 meanwhile | 6.72 to 9.14, or 1.36 times | 1.25 times | **missed** |

The store purged its last tombstones about 8 s after collection ended. [Garbage](garbage.md) has the profile.

The last run on a quiet machine was of `af9d86c`, with `--snapshots 10000000 --seconds 280`. It expired 119,736 snapshots a second, which meets
that target, at 1.78 times the p99. It collected only 6,670 objects a second, at 2.28 times, before the collector bounded its queue.

On an overloaded machine, with `--objects 1000000 --dropped-tables 1`, dropping a table of 996,500 files took 14.8 ms. Twenty empty tables
took 14.7 at the median, so that target is met.

## The stock Iceberg client

```
./tallyhouse bench iceberg --only tallyhouse,reference --snapshots 10,10,1000 --warm-up 22 --seconds 10
```

It compares us with Iceberg's reference REST catalog on PostgreSQL 15, with 64 writers in a closed loop. The target is twice its
rate, with a lower p99. One run of `4cf43e7`, with 0.02 cores stolen and our default limits on reads and commits:

| snapshots a table | Tallyhouse: commits/s, p99 | reference | rate | p99 |
|---|---|---|---|---|
| 10, on cold JVMs | 633, 123 | 673, 124 | 0.94 times: **missed** | level |
| 10, again | 725, 105 | 671, 149 | 1.08 times: **missed** | met |
| 1,000 | 490, 164 | 208, 904 | 2.36 times: met | met |

At 10 snapshots much of a commit is the client's own work and its three puts, which both sides pay.
[The journal](iceberg-speed.md) has the profile, and the earlier runs.

## Loading and listing a large table

```
./tallyhouse bench load --files 1000000 --loads 500
./tallyhouse bench scale --factor 0.1 --largest-table --rehearsals 0 --rate 50 --seconds 2 --warm-up 0 --tables 10
```

One run of each, of `6e0ae50` and `4cf43e7`, with 0.10 and 0.14 cores stolen and no other load. The large table has a million
files of 10 columns; the listing's target is for ten million. A listing is timed 100 times, until the Java client has every file
with its statistics.

| | p50 | p99 | target | |
|---|---|---|---|---|
| an Iceberg load after one more native commit | 24.9 | 69.5 | 100 | met at p99; the slowest of 500 took 185 |
| the same, and reading its manifest list | 37.0 | 109 | | |
| listing the last day, 28,800 files | 102 | 134 | 200 | met at this size |
| listing a table of 1,000 files | 8.0 | 12.0 | p99 50, during `peak` | met without that load |
| listing the last 1,000 files of a day's 28,800, by their bounds | 56.5 | 82.9 | the same | **missed** |

[Listing files](file-listing.md) says where the time goes.

[Replication](../../docs/internals/replication.md) and the [object store](../../docs/internals/object-store.md) have figures for those parts alone.

## Ingest

`./tallyhouse bench ingest --rate 500000 --tables 1000`, at `ca1a29d`: posts of 500 JSON events with 10 fields, from 100 tenants.
The target, a p99 under 2,000 from post to visible, is met. No post was refused, and every table held what was acknowledged.

| timed for | events/s | p50 | p99 | max | cores busy | cores stolen |
|---|---|---|---|---|---|---|
| 30 s | 494,791 | 24 | 264 | 291 | 13.4 | 0.05 |
| 30 s | 494,815 | 24 | 263 | 290 | 12.5 | 0.00 |
| 170 s (`--seconds 170`) | 496,211 | 28 | 269 | 390 | 17.5 | 0.53 |

The random arrivals offered 498,116 and 496,902 a second. The p99 is the 250 ms between a table's batches. Only the long run
lasts until tables have enough files to be compacted; its busiest 34 s took 25 cores. No run had queries beside it.

## SQL

```
./tallyhouse bench query
```

The target for TPC-H at scale 10 is 1.15 times plain DuckDB when warm. **That is not shown yet.** No run at scale 10 has finished: two of `151d765` were cut off early, and a whole one takes about six minutes.

These are single runs of earlier commits on a machine that other work kept overloaded, with 4 threads on each side. Our child
process runs at a lower priority than plain DuckDB, which costs it most on such a machine. Every answer matched.

| scale | nodes | load average | plain DuckDB | warm | cold | small query, p50 and p99 |
|---|---|---|---|---|---|---|
| 1 | 3 | 56 | 2,542 | 5,568: 2.19 times | 16,297 | 97, 140 |
| 3 | 1 | 147 | 7,931 | 12,983: 1.64 times | 20,944 | 68, 142 |

## Noisy neighbours

```
./tallyhouse bench noisy --rate 2000 --history-every 50 --seconds 8 --warm-up 35 --seed 1
```

Three runs each of 0.2.0 and of `9c81a13a`, which has most of this release's fixes, taken alternately. Honest tenants send the `mixed` load, and the
[offenders](../../docs/internals/benchmarks.md#noisy) run on the same machine. **The target, a p99 within 1.2 times the quiet one plus 1 ms, is missed.** The table gives the p99 of a one-file commit.

| beside | with the fixes | 0.2.0 |
|---|---|---|
| nothing | 24, 22, 18 | 31, 16, 17 |
| 100,000 new tables an hour | 17, 17, 16 | 15, 17, 16 |
| a flood of new tables | 44, 56, 71 | 42, 47, 54 |
| 10,000 connections | 32, 45, 34 | 29, 43, 25 |
| a storm of retries | 24, 22, 23 | 21, 17, 18 |
| huge commits and listings | 64, 73, 92 | 84, 47, 44 |
| 300 tenants churning | 77, 100, 70 | 78, 99, 76 |
| backfills of events | 181, 154, 96 | 40, 34, 14 |
| wide commits | 15, 18, 18 | 18, 14, 21 |
| loads of a table that takes them | 23, 21, 20 | 14, 17, 13 |
| all together | 86, 160, 81 | 168, 103, 82 |
| nothing, again | 22, 21, 20 | 16, 17, 22 |

No honest request was refused beside any one offence. Beside all together, one run of each release had up to two refused. Every acknowledged commit was there exactly once.

## Overload

```
./tallyhouse bench overload --capacity 40000 --skew 0 --warm-up 15 --seconds 8
```

Three runs each of the same two commits, taken alternately. The capacity is from [earlier runs](#other-loads). The generators dropped most of the surge for want of a free
connection, so only 1.3 to 1.5 times capacity arrived.

| | with the fixes | 0.2.0 | target |
|---|---|---|---|
| acknowledged a second | 32,878, 27,906, 31,567 | 37,593, 35,422, 35,132 | 90% of capacity: **missed** |
| light tenants' commits missed, of 10,816 | 1, 11, 4 | 0, 38, 1 | none: **missed** |
| all the steady load's commits missed, of 31,831 | 688, 947, 933 | 629, 1,403, 658 | |
| light tenants' p50 | 3,783, 3,762, 3,533 | 3,543, 3,535, 3,592 | |
| seconds until latency was back to normal | 2, 1, 1 | 1, 2, 2 | 5: met, after that smaller surge |

The fixes cost 11% of the median rate. [The journal](pacing.md#overload) has an earlier profile.

## Replication alone

[`ReplicationBenchmark`](../../docs/internals/replication.md#measurements) made these runs. These figures are from one 32-core AMD EPYC machine with one disk, which other work kept at a load average of 60 to 160.
They show that each step works under load, but the latencies are no measure of a quiet machine. Each is one run; another,
under more outside load, was up to ten times slower and failed half of its commands at 50,000/s.

| 24 groups, 8 s a rate | p50 / p99 in ms | CPU a command, three nodes together |
|---|---|---|
| 1,000/s | 2.4 / 7.6 | 2,600 µs |
| 10,000/s | 5.9 / 24 | 630 µs |
| 50,000/s | 42 / 210 | 220 µs |

| fault | result |
|---|---|
| `kill -9` of a node at 10,000/s | no group went over 0.75 s without a commit (0.6 to 1.2 s in six runs) |
| a node paused at 10,000/s | 1.15 s (1.1 to 1.4 s in six runs) |
| an empty disk rejoins one 2 GB group at 2,000/s | healthy after 29 s, with no failed command; p99 13 ms meanwhile, 17 ms before |

## The store alone

[`StoreBenchmark`](../../docs/internals/object-store.md#speed) made these runs. Each column is one run on a 32-core virtual machine that was shared with other work. Small objects have 3 to 8 KB. The figures are of
0.1.0, which had no redo log and whose small puts took two rounds.

| | load average 9 to 28 | load average 80 to 115 |
|---|---|---|
| put, 1 writer, p50 | 2.0 ms | 2.6 ms |
| puts a second with 64, 256 and 1,024 writers | 14,000; 28,100; 35,800 | 9,400; 15,700; 26,900 |
| check at 10,000 a second, p50 / p99 | 0.34 / 0.75 ms | 0.31 / 2.5 ms |
| the same with one node dead | 0.33 / 3.5 ms | 0.39 / 4.3 ms |
| check at 50,000 a second, p50 / p99 | 0.28 / 0.83 ms | 29 / 234 ms |
| objects listed a second, one caller | 165,000 | 98,000 |
| objects deleted a second, one caller | 28,300 | 22,100 |
| an empty disk: rows, then small objects, a second | 27,300; 5,600 | 25,500; 4,000 |
| a 1 GiB object, put and read | not run | 242 and 1,087 MiB/s |

The refill figure is from before small objects were fetched in bulk. Three later runs at a load average near 160 gave
15,000 to 19,400 a second, where `store.repair-bytes-per-second` allows about 19,000.

A 2,200 MiB object was also put and read with a heap of 128 MB for all three nodes.
