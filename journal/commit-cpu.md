# Where a commit's time goes

All runs here are `bench commit` at 10,000 commits/s on three nodes of one 32-core virtual machine, one run each, timed
for 11 to 30 s. They found the bottlenecks; the figures to quote are in [performance](../docs/performance.md). The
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

## What is left

The profile is now flat, and over 40% of it is the kernel: wake-ups, socket calls and syncs. A commit crosses threads
about ten times (HTTP, request, group, log, transport, and back on each replica), and at this rate each crossing usually
wakes a sleeping core. The next gains should come from avoiding crossings, not from faster code: handling a commit that
has its receipts on the HTTP thread, writing to peers from the group's own thread, and having followers apply in larger
batches.
