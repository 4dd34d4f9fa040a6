# A prune forgot revocations

**Found by** a tester (a model) who read the code. Our test then showed it.

**Cause.** A restore takes credentials and deleted tenants from the newest backup that has saved them, even an unfinished one. A prune deleted every unfinished backup. If backups kept failing while prunes went on, a restore with `--resume` let in secrets that the place had known to be revoked.

**Fix.** The newest sound record stays if no finished backup is newer. Keeping that whole backup would also keep its rows, which may since have been erased, so only the record stays.

**Test.** `BackupPruningTest#theNewestRecordOfRevocationsStaysThoughItsBackupIsUnfinished`.
