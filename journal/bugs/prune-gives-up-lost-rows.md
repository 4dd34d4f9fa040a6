# A prune deleted the last copy of rows that the cluster had lost

**Found by** an independent tester (a model).

**How it showed.** The newest backup named a lost object. `prune --keep 1` deleted the older one, which had its rows.

**Cause.** A backup with lost objects counted as whole.

**Fix.** The prune also keeps the last backup from before each loss. Such a backup is listed as `incomplete`, and does not reset the age of the last backup. Refusing the prune instead would fill the place.

**What it costs.** One more backup stays for each loss.

**Test.** `BackupPruningTest#theLastBackupBeforeEachLossStaysUntilAWholeOneFollows`.
