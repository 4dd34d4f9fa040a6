# Disks that filled at once stopped reads

**Found by** reasoning, in [the design for full disks](../design/full-disk.md). We then showed it on three real nodes that shared a small ext4.

**How it showed.** Sixteen writers posted small files, with `replication.write-buffer-bytes` at 16 MiB so that flushes were frequent. Another program then took all the free space, twice. Fourteen seconds later, two and then seven of eight tables
could not be read, and the log called their shards stopped. Writes went on about 2 s after the space was back.

**Cause.** RocksDB begins flushes by itself, and refuses every write once one has failed. The replica then closed its rows to open them again, which needs room. A group's replicas flush at about the same entries, so they failed together.

**Fix.** Such a database still serves reads, so the replica keeps it open. Later writes stay in the buffer on the heap that commands already read through, and queries see that buffer too. They are all in the log, which is not shortened,
because a flush, purge or copy of such rows is refused. Once the disk has room, the replica reopens its rows and replays the log, as it did before.

We did not let RocksDB go on after its own recovery. That waits on the wall clock, and has [deadlocked](full-disk-deadlocks-rocksdb.md).

**Cost.** A group can keep up to 1/128 of the heap, and at most 64 MiB, in that way. Beyond that it stops until there is room, as before. Its commands are refused soon after the disks fill, so little arrives.

**Test.** `RocksTuningTest#rowsWhoseFlushFoundNoRoomGoOnServingAndClaimNothingForTheDisk`. `#aWriteStopsWaitingForAFlushThatFindsTheDiskFull` now gets its error from a flush after the writes, which must still not hang.
On the real nodes, all tables could be read during each of four such outages, writes went on within 3 s of each, and all 4,051 rows were there once after the nodes had been killed.
