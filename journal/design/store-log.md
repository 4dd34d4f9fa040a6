# The store's redo log

## The problem

On nine machines at `peak`, the store's writer took 143 µs of CPU on each of an object's three holders, and RocksDB's compactions a large share of
another 430 µs a write. A batch synced its pack and then the index, and an object's life made 11 index edits on the writer's thread.

All figures here are counts from four cores of a machine whose load average was between 50 and 140. They are single runs, and every
miss of the processor's cache was dear. No latency from that machine is quoted.

## The limit

A 1 KB object needs a few µs of copying and checksums, and a share of one sync. The sync is the larger part, so we measured it first, with 8 KiB writes from C.

| | µs of CPU, two runs |
|---|---|
| append, `fdatasync` | 370, 349 |
| overwrite, `fdatasync` | 158, 163 |
| overwrite, `O_DSYNC` | 169, 167 |
| overwrite, `O_DIRECT` and `O_DSYNC` | 143, 128 |

So a batch paid about 700 µs for two appends where one overwrite costs 160. Direct writes save a sixth more, and not every file system has them.

## Options

| option | verdict |
|---|---|
| Let the pack be the log | Not built. Each sync is an append, at twice the CPU. Every pack holds dead edits, which the erasing rule would rewrite. A damaged pack would lose votes, where today it loses one copy. |
| A redo log in front of RocksDB's own log, written without a sync | [The first attempt](small-uploads.md#one-sync), commit `899505e`. The writer still pays for every edit, and a checkpoint needs `SyncWAL`, which never recovered from a full disk. |
| Keep objects in memory until they die | Not built. Snapshots keep a file for 7 days by default, so only a benchmark's objects would gain. |
| Store only those edits that later ones have not replaced | Not built. No tombstone would reach RocksDB, but the database would be whole only with the log. Torture damages logs, and a node must then come back unaided. |
| **A redo log, with each lap's edits in memory until one synced write stores them all** | Chosen. |

The checkpoint is an ordinary synced write, from which RocksDB resumes by itself after a full disk. It is one write, with the log's position in it, so
the database is always as it was at the end of some lap. A damaged log therefore makes an old disk, which the mark and the partners' cursors already detect.
Nothing in the index or the packs changed its form, so 0.1.0's store opens with an empty log and needs no migration.

Traps that we met in the design:

- **A batch that failed may still be on the disk.** The next record overwrites it, unless the lap has ended meanwhile. Then two records follow the same one,
  so a replay looks at the other file first. For the same reason an empty lap never ends.
- **A process can die between a write and its sync.** Its successor would serve that record from the cache, so a replay syncs first.
- **A delete may cancel a put only if the database cannot have the key.** That holds for the feed, the tombstones and the packs' lists, whose keys are never used twice.
  It does not hold for a row: an old one would come back.
- **After a failed sync Linux marks the pages clean,** so the packs' bytes are written again from the log.
- **The log holds deleted bytes,** for ever on a quiet node. Both files are emptied once in `store.erase-seconds`. The first attempt tracked which packs were in the log; a timer is simpler.
- **A clean stop makes no checkpoint.** So every restart in every test replays.

## What each change gained

`DiskBenchmark` runs one real disk with 2.5 million idle rows, which are three times the block cache. It uploads 3,333 objects of 1 KB a second, which is a node's
share of `peak` on nine machines. Each is looked up, followed by two partners, read, deleted after about 35 s, and purged. The figures are for one object on one holder.

| old and new side by side, 60 s | before | after |
|---|---|---|
| the writer, µs | 113 | 100 |
| checkpoints, µs | | 29 |
| RocksDB's flushes and compactions, µs | 142 | 11 |
| the threads that follow, read, delete, purge and compact, µs | 39 | 36 |
| **the whole process,** with the generator and the collector, µs | **353** | **255** |
| edits that reach RocksDB | 11.2 | 7.1 |
| batches | 0.06 | 0.08 |
| syncs, at two a batch and then one | 0.12 | 0.08 |
| bytes written | 16,200 | 5,100 |

The syncs leave out those of checkpoints and compactions, which are a few a second. Two earlier pairs show the steps. The first had a life of about 12 s.

| µs, old and new | the writer | checkpoints | RocksDB | the process |
|---|---|---|---|---|
| the log, under a sorted map | 88, 110 | 11 | 158, 70 | 345, 318 |
| a hash map, and the new rule for deletes | 99, 105 | 29 | 175, 14 | 388, 285 |

The new code of those two ran under a profiler. Opening a pack once for each request took a read from 22 µs to 17.

What we got wrong, in the order that we found it:

- **Most of the compactions were our own doing.** A rule marked any file with 10,000 deletes among 20,000 entries for compaction, to keep the queues' scans short. Under a steady
  load that is every flush, and each was pushed to the last level, so most of the index was rewritten every few seconds. The cost grew with the index. A file must now be
  four fifths deletes, which only a large collection makes. The scans that run often start from a remembered position or are skipped when their queue is empty, except for
  the loose files and the wanted copies, which step over their deletes until an ordinary compaction.
- **A sorted map in Java was no cheaper than RocksDB's memtable.** It took 37% of the writer, in misses of the cache. A hash map now answers look-ups and takes overwrites and deletes, and only a
  key's first put in a lap goes into a tree. That brought it to 22%, but the checkpoint then had to sort, which took back most of the gain.
- **Not sorting is worse.** Side by side, the checkpoint cost 28 µs with a full sort, 37 in the hash map's order, and 24 with the puts read from their trees. Two runs of the same code
  differed by 5% there, and by 1% for the writer.
- **The writer hardly gained here.** This disk was so busy that the old writer got few batches, and shared their price among many uploads. Its gain is in the price of a batch, which counts where syncs are quick.

Batches of a busy node begin 2 ms apart. That bounds a node to 500 flushes a second, or 0.45 a write at `peak` on nine machines, and adds 1 ms to an upload on average.
A lone caller is not held up. `store.sync-spacing-ms` tries other values.

What it costs elsewhere: a small object's bytes are written twice, the log takes 128 MiB of disk, and two laps' edits may take about as much heap. A start with a
replay took 1 s more CPU in one run, and 3 s more in another. We did not measure puts of tens or hundreds of KB, which pay most for the second copy.

The packs are synced after each MiB, since a lap's 25 MB in one sync would hold up the disk's other syncs. That rests on reasoning alone.

## On separate machines

The loop's gain did not show. Three servers and a generator of 8 cores ran at a third of `peak`, which is the same load for each server, with and without the log's four commits, and then
swapped machines. Without the log, the index also has its old rule for deletes.

    ./tallyhouse bench commit --steady --skew 0 --rate 3334 --tables 4000 --stagger 110 --seconds 45

| machines | | CPU a write, ms | flushes | commit p99 | whole write p50 / p99 | round trip p50 |
|---|---|---|---|---|---|---|
| first | the log | 3.05 | 1.06 | 34 | 26 / 61 | 2.7 |
| first | none | 2.77 | 1.29 | 29 | 34 / 67 | 4.3 |
| second | the log | 2.84 | 1.32 | 18 | 18 / 38 | 2.5 |
| second | none | 2.76 | 1.68 | 18 | 23 / 46 | 3.5 |
| third | the log, of 16 MiB | 3.16 | 1.16 | 26 | 23 / 53 | 2.6 |
| third | the log, with the waits that gather syncs and packets halved or off | 3.21 | 1.43 | 18 | 17 / 41 | 2.1 |

Two more runs, on a fourth set with a badly starved machine, gave no figures. The log costs 3 to 10% **more** CPU, mostly in checkpoints and in the collector, which
must trace the overlay's many small objects. It saves a fifth of the flushes, and the whole write was quicker in both pairs. The bare round trip was slower
in both runs without it, and we do not know whether the flushes caused that or the hosts did. We kept the log for the wait, on that thin evidence.
On nine machines the collector took 0.25 to 0.6 cores of each server, so an overlay that is not made of objects is the next thing to try.

## Evidence

`PowerLossTest` runs one real disk. It keeps an image of each pack and log file at each sync, fails syncs at random, and on a cut keeps none, some or all of the sectors written since.
RocksDB's files are left alone, since each of its writes is synced. Eleven bugs were planted one at a time:

| bug | caught by |
|---|---|
| a record, a checkpoint's packs or a large batch's pack is not synced; a replay skips the bytes; a row's delete cancels its put; no checksum; a scan stops short; nothing is rewritten after a failed sync | the first version of the test |
| a replay does not sync; it reads its own file first; an empty lap ends | nothing at first, so each got a scripted case |

The store's other tests run with a log of 1 MB, so that their faults meet checkpoints.

A checkpoint on a full disk is what ended the first attempt, and no test in the build makes one. By hand, one disk with a log of 400 KB ran on a tmpfs that was filled to the last
byte three times. Each time RocksDB's write failed, batches were refused once the lap was full, and they went on 0.5 to 2.9 s after the space came back. A restart found every acknowledged object.

`TortureIT`'s case with full disks passed on the first version. On the last, at a load average of 250, it kept every promise about data and failed one: a SELECT was still running after six minutes.
No query had been answered in that run's first four minutes, so its process was probably starved, but we did not prove it. Its other case passed. So did seed 5 with `damaged_files`, which now strikes this log too.

## Not done

An object still costs a holder far more than its limit. What is left is mostly misses of the processor's cache, in code that runs for a few objects at a time.

- **Finding that a new key has no row** is a fifth of the writer's time: three or four of RocksDB's partitioned filters. Whole filters, or one of our own, would need memory that grows with the store.
- **A stored object is three entries:** its row, its place in the feed and its place in a pack. One list for a batch could replace the third, but compaction would then look up every dead key, which costs more
  than deleting its entry. A pack whose objects have all died was already dropped whole, with no read.
- **Tombstones that live across the end of a lap reach RocksDB.** They live about 2 s, and a lap about 7 s at this rate.
- **Following the feeds** costs about 14 µs an object, and purging about 2 beside the writer's part. Neither was changed.
- **A checkpoint writes about 15 MB at once** to RocksDB's log, which may hold up other syncs on that disk. We could not measure that here.
