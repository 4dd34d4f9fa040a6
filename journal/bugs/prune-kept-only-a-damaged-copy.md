# A backup and a prune left only a damaged copy

**Found by** an independent tester (a model).

**How it showed.** Files that a backup had were merged into one of 12 MB, and one bit of that flipped in the bucket. The next `backup` exited with 0, and `prune --keep 1` deleted the sound backup. The whole cluster's restore was then refused, for every tenant.

**Cause.** The bucket copied large files and nobody read them. A prune looked only at the sizes of packs. A restore treated any damage as the end of the backup.

**Fix.** A node reads each such copy back before it writes the index. If it is damaged, the file takes the usual way, which names it as lost. A prune reads what the oldest kept backup has and the oldest removed one lacks, so it reads each pack about once in its life.
Release 0.6.0's backups may hold such copies, so a whole restore names and leaves out a damaged file that a bucket copied. Any other damage still refuses it.

Once the operator has deleted a damaged pack, the backup that needed it no longer counts as the last from before the loss, or it would block every prune.

We first meant to verify every kept backup at each prune. That reads the whole place daily, and finds nothing more that the prune could lose.

**Cost.** The bytes that the bucket copies now pass through a node once, four files at a time. A prune reads about a day's new files. Neither was timed.

**Tests.** `BackupPruningTest#theLastSoundBackupStaysWhileTheNextHasADamagedPack` failed before, and so did the restore in `BucketTierIT`. That test also damages a live file before a backup.
Its first version passed without the fix, because reads during an earlier outage had made the store check that very block.
