# Collection that stalled (not reproduced)

Two things had been seen in our own benchmarks, and a review (by a model) asked whether either breaks a promise.

- **The store stopped answering deletes for 12 s.** [Garbage](../design/garbage.md#why-the-store-stopped-answering-deletes) traced that to an unbounded queue of deletes, and bounded it. We did not run that backlog of 590,000 objects again.
- **One table's collection never kept up.** That table took 10,000 commits a second, where a busy table is expected to take one every few seconds.

We ran `bench steady --rate 20 --tables 8 --seconds 180` once, on ten cores of a machine with a load average near 90. No table was overdue for collection or expiry at the start or the end, and every read and delete succeeded.
Garbage files averaged 864 in the third quarter and 1,013 in the last, which the benchmark counts as level, as it did snapshots, live files and the store's bytes.

The run still failed its own check, since the catalog's bytes went from 96 to 128 MB. We did not find out whether that is RocksDB waiting to compact in so short a run. Nothing was changed, and no quiet machine was to be had.

## Why the catalog's bytes grow

That figure includes RocksDB's write buffers, up to 512 MiB on each node, and overwritten rows that await compaction. The benchmark shortens retention to 30 s, but neither of those cycles. We made one run of 240 s for each row, on a shared machine.

| run | the catalog's bytes | the rest |
|---|---|---|
| 0.4.0, at 20 commits a second | rose to 161 MB, and then fell to 88 | Garbage files went from 805 to 997 and failed the check. One commit in 500 has 200 files. |
| 300 a second, with a load average above 100 | 811, then 1,074 MB: not level | All else was level, but uploads were missed, a read outlived its hold, and a partition reached 742 files. |
| 150 a second, with write buffers of 64 MiB and `store.erase-seconds=60` | 109, then 108 MB | The run passed. |

So the live rows are level. We have not changed the benchmark's settings or its check. Writers that do outrun cleanup are [now slowed](cleanup-falls-behind-for-good.md).
