# Pruning by days kept every backup after a fast clock

**Found by** an independent tester (a model).

**How it showed.** By reading, and then in a test: once one backup was named in the future, `--keep-days` kept all later ones, with rows that had since been erased.

**Cause.** Our fix for [the order of backups](prune-deletes-the-newest-backup.md) gives each a name after the last, and pruning took its age from the name.

**Fix.** It takes the age from the manifest's moment.

**Cost.** None.

**Test.** `BackupPruningTest#oneBackupFromAFastClockDoesNotKeepThoseThatFollowIt`.
