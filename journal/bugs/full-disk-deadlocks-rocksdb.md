# A full disk stopped replicas for good

**Found by** `torture --all --backups` with seed 4200, in its fifth minute.

**How it showed.** Four minutes after all disks had been filled and freed, one node still applied nothing for three of its six shards. Its log had grown to 499 MB. Those three databases had written no file since the error, and each had been stopping writes for lack of free buffers. Nothing was lost.

**Cause.** A deadlock in RocksDB 11.8.1. A write that is stopped leads the queue of writers, and after a full disk it goes on waiting, since a recovery is pending. The recovery's flush then joins that queue. The replica could not close its rows either, because the write was still using them. Torture's small buffers make stopped writes common. We first took this for the follower that an earlier run had found short of CPU.

**Fix.** `RocksWriter` tells RocksDB never to wait, and waits and tries again itself, so the next try meets the error and the replica reopens. The store's index writes through it too. Our first fix turned RocksDB's recovery off in a listener. It passed the test by accident: the Java binding throws on the reason that a flush with no log gives, and the native code reads that as a no.

**Cost.** While RocksDB only wants to slow writes, a write may now wait until the flush or compaction behind that has ended, and up to 32 ms more. We did not measure that, and it [turned out to be a stop](slowdown-became-a-stop.md).

**Test.** `RocksTuningTest#aWriteStopsWaitingForAFlushThatFindsTheDiskFull`, which hung in the write before. The index has no test of its own for this.
