# An hour with default settings

## The questions

We wrote these down before borrowing machines. `bench steady` shortens five settings so that everything levels off in four minutes, and nobody had watched a cluster for longer with its defaults.

1. Does the everyday load meet its p99 of 10 ms on three separate machines? On one machine the nodes share cores and a disk, so that cannot be answered there.
2. Over 70 minutes on those machines, with no setting changed, do memory, disk, the log, the rows and each backlog level off? Request keys last an hour, so the last ten minutes are the first in which they expire.

## The run

This is commit `c6b0fe91`, run once on three servers of 8 cores and 32 GiB, with a generator of 4 cores. A round trip took 2 ms or more, and hosts took 4.4 of the servers' 24 cores.

    tallyhouse bench steady --rate 1000 --retention 240 --seconds 4080 --url URL,URL,URL

No node's setting was changed. The tables kept snapshots for 240 s, since an hour of whole histories would not have fitted on the disks.
All 4,093,748 acknowledged commits were there exactly once, and no read or delete failed.

| | p50 | p99 | slowest |
|---|---|---|---|
| commit | 13 ms | 74 ms | 1.0 s |
| whole write | 32 ms | 133 ms | 1.8 s |

**So the p99 misses its target sevenfold.** The nodes used only 4.9 cores, and almost as many were stolen. We think that the wait is mostly for hosts to wake idle cores, but did not measure that.

Each figure below is a mean over 90 s and sums the three nodes, except for the last two columns, which are single readings of one node.

| minute | live files | garbage files | snapshots' rows | catalog | store | live heap | resident | store on disk |
|---|---|---|---|---|---|---|---|---|
| 5 | 17,208 | 216,000 | 0.30 million | 1.58 GB | 11.0 GB | 0.50 GB | 8.3 GB | 3.8 GB |
| 10 | 17,666 | 226,000 | 0.60 million | 1.98 GB | 12.4 GB | 0.52 GB | 9.4 GB | 4.4 GB |
| 20 | 17,448 | 247,000 | 1.21 million | 2.39 GB | 14.8 GB | 0.53 GB | 9.9 GB | 5.0 GB |
| 30 | 17,342 | 267,000 | 1.82 million | 2.43 GB | 17.3 GB | 0.57 GB | 10.1 GB | 6.0 GB |
| 40 | 17,218 | 276,000 | 2.43 million | 2.36 GB | 19.5 GB | 0.52 GB | 10.5 GB | 6.8 GB |
| 50 | 17,232 | 305,000 | 3.04 million | 2.42 GB | 22.6 GB | 0.54 GB | 10.8 GB | 7.8 GB |
| 60 | 17,256 | 315,000 | 3.65 million | 2.67 GB | 24.5 GB | 0.59 GB | 11.0 GB | 8.3 GB |
| 67 | 17,248 | 334,000 | 4.03 million | 2.75 GB | 26.6 GB | 0.59 GB | 11.2 GB | 9.1 GB |

A node's log stayed at 0.54 to 0.56 GB from minute 33, when we began to sample it. At the end, no table had been due for compaction, expiry or collection for over a second.

## What did not level off

- **Snapshots' rows.** We were wrong about the hour: a key is kept a tenth longer than promised, so the first rows could go only after 66 minutes. The run ended two minutes later, too soon to show a plateau. It needs 90 minutes.
- **The store's bytes and the garbage files.** Each load by an engine holds its snapshot for 25 hours, and one node's held snapshots rose from 669 to 1,162 in the last half hour. That fits the growth of 0.24 GB a minute, though we did not trace the bytes to them.
  At that rate the plateau is near 360 GB. The benchmark passes a day of events in two minutes, which makes each hold keep more than a real one would. Holds that cost little are the next thing to build.
- **Resident memory** rose by 1.3 GB a node between minutes 20 and 67, outside a heap of fixed size. RocksDB's caches are the likely cause. We do not know where it ends.
- The busiest partition once had 573 live files, over the benchmark's limit of 500, so the benchmark failed on that too.
