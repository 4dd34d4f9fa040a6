# Another user's interrupted verification stopped all backups

**Found by** an independent tester (a model), who tried to break [an earlier fix](prune-breaks-a-running-restore.md).

**How it showed.** Backups and restores failed with `AccessDeniedException`, long after the lock had ended.

**Cause.** Only its owner could read the lock, and every command read every lock.

**Fix.** Anyone can read a lock. A command reads only those that can conflict with its own, and removes its own if that fails.

**What it costs.** Nothing.

**Test.** `RepositoryLockTest#anotherUserCanReadWhenALockEnds`.
