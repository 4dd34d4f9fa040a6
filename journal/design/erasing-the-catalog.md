# Erasing the catalog's disks

## The problem

A deleted value stayed on a catalog node's disk for as long as nothing needed the space: as a file's bound, in a partition's key, or in a statement.
`ErasureIT` showed it by searching the raw disk. Buffering small files in the shard would put whole rows there, so this had to end first.
The limit is the store's own `store.erase-seconds`, because an operator has one deadline and should set it once.

## The rows

| option | verdict |
|---|---|
| RocksDB's `ttl` and periodic compaction | Not built. A tombstone moves down by the age of files, so we could state no bound, and an idle group's write buffer is never flushed. |
| Compact only the ranges with deletes | Not built. Every overwrite is a delete too, so each busy table's range qualifies, and the ranges would have to be stored. |
| Encrypt by table and drop the key | Not built. It erases a table, and not one row of it. |
| One full compaction of each group in half the limit | Our first version, [since replaced](#rewriting-less). It is one call, at the pace that compactions already have. At 16 MB/s, 10 GB take 11 minutes, twice a day. |

The time of the last purge is in the rows themselves. A file beside them would not travel with a copy, and a chain of copies could then outrun every purge.

**The manifest kept keys.** It names the first and last key of every file that it ever listed, and a partition's value is part of a key. Each change now begins a
new manifest. The new one still starts from the state before the change, so a purge ends with one more flush, which also stores its time.

A compaction that meets a bad block or a full disk stops the database, while damaged rows otherwise serve on. So a purge first checks the files and the free space.
Blob files are collected in full by every compaction; the rows use none yet, so only a test turns them on.

## The log

The log is sealed four times in the limit: a new segment begins, and all before the previous seal expires. Dropping everything at the seal would be simpler, but a
replica that was away for a minute would then need a whole copy. The seal's time and place are in the record that each run writes anyway.

**Reused segments** keep old bytes in the spare file, behind the end of the current segment, and behind the end of a file that one large frame once lengthened.
Zeroing each file before its reuse would double a busy log's writes. Instead each seal replaces the spare and trims the ended segments, and an expired file is never reused.

Three things went wrong on the way.

- We first sealed just before tidying. The groups had had no turn to flush, so tidying copied their expired entries to the end of the log, at every seal, for ever.
  `ErasureIT` found it.
- A frame whose write had failed could be tried again in the new segment, and a start would then have found it twice and called the log damaged. We saw this by reading.
- An idle group loses all its entries, including the one at which its followers stand, and the leader needs that entry's term to send them the next. The log now
  remembers the term of the last entry that it dropped.

## What was set aside

A damaged log or set of rows used to wait for an operator. It may be the last copy of a command, so it now goes a third of the limit after its groups are whole again.
A received copy that failed, or that the log overtook, also stayed until the next start, and is now deleted at once.

One leftover remains until the next start: half a copy for mending, if the damage passes by itself meanwhile.

## Live rows

A raw search misses what RocksDB has compressed, so the test also reads each file's rows. It partitions by the marker, and removes it by `DELETE`, `UPDATE`, emptying the
table and replacing it. No live row kept it. By reading, a remembered refusal can quote a value, and goes with its request key.

## What it costs commits

This is not settled. `ReplicationBenchmark#latencyBesideErasure` ran once each way, at 2,000 commands a second over 500 MB of rows. Three nodes and the client shared four cores
with other work, and the machine's load average was about 215. A second pair was cut off by our time limit.

| | p50 | p99 | p99.9 |
|---|---|---|---|
| no purge | 3.3 ms | 16.9 ms | 27.2 ms |
| a limit of 60 s, at which every node purges all the time | 4.5 ms | 26.0 ms | 47.6 ms |

One pair on such a machine cannot tell a cost from noise, so it must be repeated on a quiet one. If the cost is real, a purge has hours to spare and can take a slower pace of its own.

## Rewriting less

With a purge always running, a full catalog's p99 was [1.46 times an empty one's](../bugs/erasure-slows-a-full-catalog.md). By default that lasted 11 minutes, twice a day, whether or not anything had been deleted.

| option | why not, or why |
|---|---|
| Have the catalog say which tables have had rows deleted | Statements, refusals and buffered files hold values too, and one forgotten case would break the promise in silence. |
| Rewrite only the last level's files that some newer write overlaps | It is exact, and we do it. Alone it gains nothing under load: a full shard has about 11 such files and 1,250 busy tables, so each file has an overwritten row. |
| A slower pace for purges | A slow compaction holds its files, and the usual ones wait behind it. |
| **Let the usual compactions do it, and push down only what they have left** | A value is gone once the write that replaced it has reached the last level. Each file's metadata says how old its oldest write is. |

A quarter of the limit before a purge, the replica notes its latest write. The purge then pushes down, one file at a time, whatever above the last level still has a write that old. It also rewrites
the last level's files whose writes RocksDB has not renumbered to zero, since only those can hold a tombstone or two versions. The promise is the same: a value is gone half the limit after its deletion.
The mark is only in memory. After a restart a purge takes all writes so far, so nothing new is stored.

| a group | rewritten before | now |
|---|---|---|
| idle | everything, after reading it all for checksums | nothing, and it reads nothing |
| one row deleted, in `RocksTuningTest` | all 33 files | at most 3 |
| lightly written all over its keys | everything | the same |
| busy enough that its upper levels turn over in six hours | everything | what the usual compactions have passed over |

The last row is reasoning and no measurement. At 1,000 commits a second a shard flushes over 100 KB a second, and the level above its last holds about 85 MB.
**A run with `store.erase-seconds=60` cannot show the gain,** since nothing turns over in 15 s. We did not repeat that run.

Two things went wrong on the way.

- The first version still rewrote 17 files of 33 for one row. A flush spans all keys, because it has the row that says what was applied. RocksDB moved it down whole, and then merged it with all that lay below.
  During a purge `max_compaction_bytes` is now one file's size, which makes it cut the flush where those files end. A second flush that overlaps the first did not help: two versions of one key do not count as overlapping.
- The Java binding cannot parse its own options once a collector of table properties is set, so the usual limit is worked out and not read back.

The store's index is still rewritten whole, once in the limit. Its keys are spread evenly, so every file of it has deleted ones.
