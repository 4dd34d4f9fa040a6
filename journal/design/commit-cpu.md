# Where a commit's time goes

All runs here are `bench commit` at 10,000 commits/s on three nodes of one 32-core virtual machine, one run each, timed
for 11 to 30 s. They found the bottlenecks; the figures to quote are in [the record of runs](earlier-measurements.md). The
machine's host took away between 0 and 13 cores from run to run, and that moves p99 more than most changes do, so each
row gives it where we recorded it.

## The first figure, and a wrong guess

The first whole system gave p50 10 to 14 ms and p99 79 to 159 ms, at 2.1 ms of CPU a commit. Our budget had been 0.3 ms.

The profile showed page faults in the state machine's threads, and a virtual machine pays dearly for the first touch of
a page. So we blamed memory for the tail, and tried collectors, huge pages, a touched heap and malloc's tunables (3,000
tables, compaction off):

| | p50 | p99 |
|---|---|---|
| ZGC, default heap | 7.7 | 94 |
| ZGC, 3 GB touched at start, 4 carrier threads | 4.9 | 64 |
| G1 with huge pages, the same | 2.6 | 44 |
| that, with malloc never returning memory | 2.8 | 50 |

The median moved, but the worst case stayed near 100 ms, while the slowest sync took 18 ms and the longest pause 23. A
ceiling that no setting moves is a timer. It was the heartbeat: an entry that arrived while a read was being confirmed
waited for the next one ([raft-library.md](raft-library.md)). With that fixed, the third row became p50 2.9, **p99 8.0**
and p99.9 14 ms, with 0.2 cores stolen.

## Then it is CPU

With 12,000 tables and compaction on, the default settings collapsed: p99 2.2 s. The scheduler's statistics said why.
With 5 of the 32 cores idle, one node's request threads waited for a core five times as long as they ran. Each node had
sized its pools for the whole machine, and woke some 40,000 threads a second.

| change | reason | what we saw |
|---|---|---|
| Each local node is told its share of the cores; half as many group and carrier threads | A busier thread sleeps less and keeps its caches | 1,557 to 1,108 µs a commit in an early, more extreme trial (2 group threads) |
| RocksDB gets several entries' writes at once, sorted | Rows that every entry rewrites are stored once, and inserts start from the last | writing fell from 8.8% of the profile to about 6% |
| Short-keyed rows are cached on the heap | Reading the head and statistics back was the largest single cost | reading fell from 7.0% to under 5% |
| Compaction runs at nice 10 | It was about a fifth of a node's CPU, on the same cores | not measured alone |
| [Upload receipts](upload-receipts.md) | They remove a round trip between nodes | 1,676 to 1,393 µs, though steal differed |

The profile shares come from runs with different totals, so they show a direction and no more.

## The collector

6,000 tables, compaction on, a touched heap of 3 GB:

| | p50 | p99 | pauses on one node in 8 s | cores stolen |
|---|---|---|---|---|
| G1, aiming at 5 ms | 5.0 | 24 | 19, of 7 ms on average and 23 at worst | 0.1 |
| Shenandoah, generational | 7.2 | 32 | 8, of 7 ms at worst | 1.2 |
| **ZGC** | 4.5 | 23 | none over 1 ms | 0 |

Repeats of the first two, with 7 and 13 cores stolen, gave p99 107 and 207 ms, which says nothing about collectors. G1
does best when little is allocated, but it paused 1.7% of the time here, which alone rules out a p99 of 10 ms.
Shenandoah is missing from some JDKs. ZGC stays. All three are a matter of `TALLYHOUSE_JAVA_OPTS`, so no other commit is
needed to try them again.

## After fewer crossings

The profile was then flat, and over 40% of it was the kernel, so the next step was to
[cross between threads less often](commit-threads.md), and the one after to [wait less for a core](scheduling.md). With the
first of those in, we compared collectors again, one run each on a quiet machine with Zipf's law:

| | p50 | p99 | pauses on one node in 8 s | cores stolen |
|---|---|---|---|---|
| ZGC | 2.5 | 14.3 | at most 1 ms | 0.8 |
| **ZGC, huge pages for compiled code and malloc** | 2.0 | 10.9 | at most 1 ms | 0.1 |
| G1 aiming at 4 ms, huge pages for the heap too | 2.4 | 17.7 | 30, of 9 ms on average | 0.6 |
| Shenandoah, generational, the same | 2.1 | 11.9 | at most 2 ms | 0.1 |

Huge pages won in each of three comparisons, by 3 to 8% of CPU, but in two of them less was stolen too. They cost no
memory that we could see, so they are on.

## The layout of statistics

Every commit rewrites its table's statistics, and the profile gave that about 7% of a node's CPU. The row holds a message
for each column. Commit `0284a01` stores one list for each measure instead, which makes fewer objects.

| parse, add one file and encode, in a loop | a message a column | a list a measure |
|---|---|---|
| 10 columns | 1.7 µs, 300 bytes | 1.3 µs, 280 bytes |
| 100 columns | 17 µs, 3,000 bytes | 12 to 17 µs, 2,711 bytes |

So the work itself is a small part of what the profile charged to it; the rest is fetching a row that was last touched
three seconds ago. We went back to the plainer layout. Folding statistics in later, 64 files at a time, was not built: it
would read each entry back, on some commit's clock.
