# The backups that 0.5.0's command made of a split cluster did not open

**Found by** an independent tester (a model).

**How it showed.** After a split, the old command's `backup` and `verify` passed, but the newer command refused to restore or prune the result. The old `restore` exited with 0 and left the splits out of the map, so half of all new tables got 404.

**Cause.** The old command files objects under each shard's number, and the newer one looked only under the family's. The map learned of a backup's splits only from the command.

**Fix.** Readers and prunes look under both numbers. If the map has no splits at the end of a restore, the node takes them from the restored shards' own rows. The tester proposed to refuse older commands, but that would not open the backups that exist.

**Cost.** A whole restore reads each shard's share once more.

**Tests.** `BackupPruningTest#aSplitShardsObjectsAreAlsoFoundAndKeptUnderItsOwnNumber` failed before. `SplitShardsIT` ends with a restore that is not told of the splits.
