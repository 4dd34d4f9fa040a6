# Rows that were being moved could be in neither table of a backup

**Found by** a review of the known issues (by a model). It never showed on a cluster.

**Cause.** [The shards' checkpoints are taken moments apart](backup-lacks-a-swapped-table.md). One could be from before an insert, and another from after the delete that followed it.

**Fix.** While a backup's pause lasts, a shard sends back every commit that may remove rows, and the gateway tries it again. Appends and compactions go on.
An earlier attempt made each delete ask first, which slowed all deletes. The end of the pause is now in the shard's census, which every command reads anyway.

**Cost.** Deletes wait while the checkpoints are taken. If a node fails just then and that takes over 4 s, they get 429. It needs level 7.

**Test.** `BackupHoldTest#onlyCommitsThatRemoveRowsWaitForTheCheckpoints`.
