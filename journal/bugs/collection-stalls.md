# Collection that stalled (not reproduced)

Two things had been seen in our own benchmarks, and a review (by a model) asked whether either breaks a promise.

- **The store stopped answering deletes for 12 s.** [Garbage](../design/garbage.md#why-the-store-stopped-answering-deletes) traced that to an unbounded queue of deletes, and bounded it. We did not run that backlog of 590,000 objects again.
- **One table's collection never kept up.** That table took 10,000 commits a second, where a busy table is expected to take one every few seconds.

We ran `bench steady --rate 20 --tables 8 --seconds 180` once, on ten cores of a machine with a load average near 90. No table was overdue for collection or expiry at the start or the end, and every read and delete succeeded.
Garbage files averaged 864 in the third quarter and 1,013 in the last, which the benchmark counts as level, as it did snapshots, live files and the store's bytes.

The run still failed its own check, since the catalog's bytes went from 96 to 128 MB. We did not find out whether that is RocksDB waiting to compact in so short a run. Nothing was changed, and no quiet machine was to be had.
