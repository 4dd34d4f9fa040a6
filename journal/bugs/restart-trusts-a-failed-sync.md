# After a failed sync and a restart, later commits vanished at the next reboot

**Found by** an independent tester (a model).

**How it showed.** The disks failed writes for a few seconds, and the nodes were restarted meanwhile. The cluster became healthy and acknowledged 20 more commits. After an orderly reboot their files got 404. If the failed write was the shared log's, every shard stopped instead.

**Cause.** When a sync fails, Linux marks the pages clean and goes on showing them. A running node writes the record again. A new process read it from the cache, synced a file with nothing dirty, and appended after it. The reboot then left a hole, at which replay stops. The store's test model took any later sync for complete, so it could not see this.

**Fix.** At a start, both logs write their last record again, and sync it. Only the last can be in doubt, since none is written before the one before it has been synced.

**Cost.** One more write and sync for each log at a start.

**Test.** `SyncedImage` now forgets a file's pages after a failed sync, which made `PowerLossTest#anUnsyncedBatchThatARestartShowsIsNotLostLater` fail. `SharedLogTest#aStartWritesTheLastFrameAgainSinceItMayBeOnlyInTheKernelsCache` failed too.
