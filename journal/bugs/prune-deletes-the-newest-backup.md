# After a fast clock, a prune deleted the newest backup

**Found by** an independent tester (a model).

**How it showed.** Once a clock that had been 20 minutes ahead was corrected, every backup had the same moment. `prune --keep 1` deleted the last one.

**Cause.** Backups sorted by the shard's time, which never goes back, and then by four random digits.

**Fix.** A new name sorts after every name in the place. The moment is kept in the backup's files, and is the command's own time if the shard's is ahead of that.

**What it costs.** One more listing for each backup. Backups of 0.4.0 that share a moment keep their order.

**Test.** `BackupPruningTest#theLastBackupIsTheNewestThoughTimeStandsStillOrGoesBack`.
