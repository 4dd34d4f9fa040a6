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

