# After a backup, a table's shard ignores the tenant's new retention (open)

**Found by** an independent tester (a model), on [the fix for backups of one node at a time](bug-rolling-backup-left-shards-apart.md).

**How it shows.** Tenants' retention is set to 2 snapshots between two nodes' copies, and the backup is brought back after a reboot. The operator sets it to 100, which is confirmed and shown.
Some tables still keep 2, and their earlier snapshots get 410.

**Cause.** A table's shard takes a retention only if its version is higher than the last. A home shard from an earlier copy issues that last version again, since only a rebuild raises its floor of ids.
The review does not compare retention.

**Plan.** Let the version follow the clock, as secrets' serials do, and have the review send each tenant's retention to its shards under a new version. Neither has been tried.

**Test.** `ReviewTest#aRetentionThatIsSetAfterABackupReachesAShardWhoseCopyWasLater` is expected to fail.
