# RocksDB's slowdown became a stop

**Found by** a study of RocksDB's source (by a model). The [fix for a full disk](full-disk-deadlocks-rocksdb.md) had named this cost, and had not measured it.

**Cause.** `RocksWriter` asks RocksDB not to wait, and tried again within 32 ms. While RocksDB slows writes, it charges each attempt to its budget, even one that it refuses, and it charges the size of the attempt before. Above 512 KiB, the retries ran up debt faster than time paid it off.

**Options.** Letting RocksDB wait brings back the deadlock. Waiting only after a refusal pays for each batch twice, so by arithmetic it gives half the rate; we did not build it. We chose to keep the pace ourselves: after one refusal, each write first waits for the last one's size at `rocksdb.actual-delayed-write-rate`, until that property is zero again. The wait is outside RocksDB, and ends within 32 ms of the slowdown.

These are batches in five seconds, with a database held in its slowdown at 16 MiB/s. Each is one run, on shared cores.

| batch | RocksDB's own wait | before | always pacing | chosen |
|---|---|---|---|---|
| 4 KiB | 20,401 | 16,974 | 8,468 | 17,009 |
| 64 KiB | 1,280 | 498 | 1,190 | 1,139 |
| 256 KiB | 320 | 38 | 308 | 298 |
| 1 MiB | 80 | 1 | 78 | 77 |
| 4 MiB | 20 | 1 | 19 | 19 |
| mixed, 1 KiB to 2 MiB | 227 | 8 | 219 | 218 |

Our first version paced every write, and halved the rate of small ones, since a sleep of a quarter of a millisecond takes twice that. So waits of under a millisecond are now skipped.

**Cost.** A write that is being paced meets a disk's error only at its next attempt. With no slowdown, nothing is asked of RocksDB.

**Tests.** `RocksWriterTest` never got its batches through before. `RocksTuningTest#aWriteStopsWaitingForAFlushThatFindsTheDiskFull` still guards against the deadlock.
