# A prune broke a running restore

**Found by** an independent tester (a model).

**How it showed.** The prune rewrote the packs that the restore was reading, and the restore called the backup damaged.

**Cause.** Only backups and prunes took the lock.

**Fix.** Restores and verifications take it too. In a place that cannot be written to they go on without it, and say so.

**What it costs.** A restore is refused while a prune runs.

**Test.** `BackupIT#aBackupAndARestoreThatAreKilledGoOnWhenRunAgain`.
