# What does grow with the catalog

## The problem

A commit reads and writes the same rows at any size, and a test counts them. Yet the first run at full size, on a quiet
machine, was not flat (`268e044`, even load, 30 s each):

| size | p50 | p99 | p99.9 |
|---|---|---|---|
| empty | 2.0 | 6.2 | 10.1 |
| half | 2.5 | 10.2 | 17.2 |
| full | 2.9 | 12.4 | 18.1 |

We expected cold reads, since the rows had just been evicted from the page cache. A profile at 0.4 of full size said
otherwise. Applying cost about what it did in the empty catalog. But RocksDB's compaction threads had gone from 1% of a
node's CPU to 36%, and read 60 MB/s from a disk whose slowest sync was now 119 ms.

Busy tables lie all over the key space, so each flush overlaps the whole of the next level, and merging it rewrites idle
tables' rows too. That is the one cost that follows the catalog's size. An even load makes it worse: all 24 shards fill
their write buffers together, and reach a compaction together.

## Rewriting less

One database with a full-size shard's 12,500 idle tables, then 750,000 commits to 1,250 busy ones among them. The values
were synthetic, and compress less than real ones. One run each; 540 MB were flushed.

| | MB rewritten | CPU a commit, µs | sorted runs to read |
|---|---|---|---|
| levels ten times apart | 2,991 | 35 | 3.4 |
| **levels four times apart** | 2,353 | 23 | 4.0 |
| universal, merging at 5 runs | 1,715 | 20 | 3.5 |
| universal, at 7 | 1,629 | 19 | 4.1 |

Universal compaction rewrites least, but it rewrites a whole shard in one job, needs that much spare disk, and clears
tombstones later, which our queues depend on. Nearer levels gave most of the CPU gain for one line.

## Rewriting slowly

The average is small: 35 µs a commit is a third of a core. The harm is in the bursts, so compactions now share a pace of
16 MB/s, which doubles for each unmerged flush past five in any shard. We charged only their reads, and thought that flushes and a
clean stop would then never wait. [They did](wall-clock-waits.md), and the pace is now kept another way. RocksDB's own auto-tuning was not tried: it speeds up whenever a compaction is running, which in a
burst is always.

Slow compactions hold their threads for longer, and the store's index shares RocksDB's one pool. The catalog may take
three of its six threads.

We first chose 32 MB/s. At 0.4 of full size, on an overloaded machine, that took the compaction threads from 1.5 cores a
node to 1.0, and p99 over the empty catalog's from 1.69 to 1.47 times: one noisy run each. Real rows cost more to recompress
than our synthetic ones, about a core for 35 MB/s. Most of that work was also left over from seeding, which writes months of
rows in minutes. The benchmark does not wait for it, so it is harsher than a catalog that grew slowly, but its 30 s are too
short to show a steady state either way.

## At full size again

One run of `bce9aac` on a quiet machine, with nearer levels and the pace of 16 MB/s (`bench scale --skew 0 --seconds 30 --warm-up 12`):

| size | p50 | p99 | p99.9 | worst | CPU a commit, µs | cores stolen |
|---|---|---|---|---|---|---|
| empty | 1.87 | 5.87 | 9.82 | 15.3 | 877 | 0.01 |
| full | 2.10 | 6.64 | 21.49 | 50.8 | 1,268 | 0.02 |

The p99 grew 1.13 times, where it had doubled, and is 0.3 ms inside the bound of 1.1 times plus 0.5. The p99.9 is worse than the first
run's 18.1: one second had a p99 of 41.15, and we do not know why. A commit still costs 45% more CPU at full size; this run was not profiled.

The two runs are no controlled comparison. The first grew in two steps and had 0.26 cores stolen, and other changes lie between them.
Pacing also puts work off, and we did not measure whether compactions keep up over a longer run.

## It was mostly our own rule

We had blamed the overlap of busy and idle tables, and paced the work instead of asking why there was so much. A loop over a small file's whole
life (`FileLifeBenchmark`, 1,250 busy tables, snapshots kept for 30 s) showed the growth at a far smaller size. Each row is one run on an 8-core machine,
four or five at a time, with the pace off. The idle tables are 6,000 of 66 files each.

| µs a file on one replica | RocksDB's threads | the look for due work | rows, MB |
|---|---|---|---|
| no idle tables | 65 | 64 | 31 |
| idle tables | **300** | 88 | 131 |
| the same, with LZ4 at the bottom in place of Zstandard | 284 | | 178 |
| no idle tables, no compaction on deletes | 27 | | 62 |
| **idle tables, no compaction on deletes** | **83** | 116 | 160 |
| that with LZ4, and batches of 1,024 rows | 53 | 226 | 231 |
| that with LZ4, and merging at 8 flushes | 59 | | 168 |
| that with LZ4, and universal compaction | 45 | | 209 |

A rule marked any file with 5,000 deletes among 10,000 entries for compaction, to keep the queues' scans short. In the steady state half of all
writes are deletes, so it marked every flush, and pushed each to the last level through all the idle rows. The first experiment above had no deletes, and so
could not see it. A file now needs a run of 49,000 among 50,000, and the scans [remember where to start](due-work.md). We measured the rule's absence, and not that threshold.

LZ4 would save a third of what is left for 45% more disk, and universal compaction a little more, at the price given above. We took neither: since
[the tail](append-tail.md), these threads are under 5% of a node. The cost still grew threefold with the idle tables, so flatness is not reached.

**The old rule had been scrubbing the rows for us.** With it gone, [damage lay unnoticed](torture.md#damage-that-waited), and the rows needed a scrub of their own.

## Letting rows die young

On nine servers at full size, RocksDB's threads still took [0.67 of a server's 8 cores](where-the-time-goes.md#after-the-rewrites), more than applying did. Nearly all that a commit writes is soon deleted: an append's row after about
three minutes, and the chunk that then holds it after 1,000 snapshots. So the aim is that rows die before they are rewritten, and above all before they reach the last level, which took two thirds of the CPU.

We ran `FileLifeBenchmark` with 30 columns, as one shard of a machine at 5,000 writes a second, with everything scaled down six times: 104 busy tables, write buffers of 3.5 MB, and smaller levels and files. The pace was off.
It warmed up with 1,100 files a table and counted 1,200. Each figure is one run on a badly overloaded machine, and two runs of the old settings gave 101 and 117 over a shorter count. The bytes do not depend on that load, and include the seeding.

| flushes a compaction, first level, ratio of levels | RocksDB's threads, µs a file | GB written, before compression | rows on disk, MB |
|---|---|---|---|
| 4, 128 MB, 4, as before | 105 | 5.2 | 120 |
| **8, 256 MB, 2** | **72** | **3.6** | **129** |
| the same, with Zstandard's level -3 | 62 | 3.5 | 145 |
| the same, with blob files for values of 8 KB | 89 | | |
| 8, 512 MB, 2 | 67 | 4.1 | 122 |
| 8, 1,024 MB, 1.3, which leaves only the last level | 108 | 5.4 | 109 |
| universal, merging at 9 runs, and whole at twice the size | 75 | 3.4 | 127 |

| idle tables' files for each busy table | before | after | MB before | after |
|---|---|---|---|---|
| 20 | 73 | 46 | 63 | 73 |
| 1,320 | 105 | 72 | 120 | 129 |
| 4,000 | 111 | 76 | 229 | 271 |

So these threads take a third less at each size, for 8 to 18% more disk. Applying and reading took 7 to 11% more, with more files to ask. That gives back about a quarter of the gain on a leader, but [a busy follower](shared-rows.md) reads nothing.
A first level of 512 MB only looked better because this shard was just over that size. Just under it, a shard has one level, as in the sixth row. Blob files and universal compaction would each have made [erasure](erasing-the-catalog.md#rewriting-less) rewrite whole shards again.

We had expected Zstandard to be the cost. It is about 5 s of CPU for each GB written, at every level and under either compression, and LZ4 at the bottom saved at most a sixth, for half as much disk again.
**A large shard still costs 1.6 times what a nearly empty one does here.** Tripling its idle rows again added only 5%.

## Not built

Keeping recent rows in a database of their own, so that idle tables are never rewritten, would take the size out of it
altogether. Every scan would have to merge two databases, and rows would have to move as tables go quiet.
