# A prune emptied a running backup, which then reported success

**Found by** an independent tester (a model).

**How it showed.** It took `--hold-seconds 30`, and a prune whose clock was 45 s ahead.

**Cause.** The hold was also the lease of the lock, and the backup wrote its lock again without noticing that the prune had removed it.

**Fix.** The lease is always two minutes. A lock whose file is gone has lapsed for good, and the backup checks that before and after it writes its manifest.

**What it costs.** A dead backup keeps prunes away for two minutes, whatever its hold.

**Test.** `RepositoryLockTest#norIsOneThatAPruneWithAFastClockHasRemoved`, and `BackupIT#aBackupAndARestoreThatAreKilledGoOnWhenRunAgain`.
