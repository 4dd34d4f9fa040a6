# After a backup, a table's shard ignores the tenant's new retention

**Found by** an independent tester (a model), on [the fix for backups of one node at a time](rolling-backup-left-shards-apart.md).

**How it shows.** Tenants' retention is set to 2 snapshots between two nodes' copies, and the backup is brought back after a reboot. The operator sets it to 100, which is confirmed and shown.
Some tables still keep 2, and their earlier snapshots get 410.

**Cause.** A table's shard takes a retention only if its version is higher than the last. A home shard from an earlier copy issues that last version again, since only a rebuild raises its floor of ids.
The review does not compare retention.

**Fix.** A table shard that keeps another retention than it was sent answers with its version. The home then passes that version, by the command `pass_retention_version`, and sends its retention again.
The review ends by sending every tenant's retention in this way, so tables keep what the tenant is shown. The first plan was to let the version follow the clock, but one wrong clock would then have brought the bug back, also after a rebuild.

**Cost.** A review writes one command for each shard of each tenant, which was not measured. A change of retention that the home has lost was undone in all shards, even if it kept more, which was [fixed later](review-shortens-retention.md).

**Tests.** `ReviewTest#aRetentionThatIsSetAfterABackupReachesAShardWhoseCopyWasLater` and `#aReviewGivesEveryShardTheRetentionThatTheHomeShows`.
`#aRetentionThatIsSetAfterABackupAndItsReviewReachesThatShardToo` has the tester's own sequence.
The tester's script passed in one run after the fix.
