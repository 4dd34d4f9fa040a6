# A deleted partition's value stayed in the head's manifest

**Found by** an independent tester (a model), with PyIceberg's `inspect.entries()`.

**How it showed.** A table was partitioned by `email`, and a `DELETE` was its last commit. Long after the older snapshots had expired, engines still read the deleted address.

**Cause.** A snapshot's manifests list its removed files with their partitions and paths. They last as long as that snapshot, and a head never expires.

**Fix.** When such a head is the only retained snapshot, has stored manifests, and is older than both a hold and the retention's age, the shard commits an empty `replace`. Ordinary expiry does the rest.
Blanking the values would break changelogs and engines' checks for conflicts. The shard does it, and not compaction, so that it also happens with compaction turned off.

**Cost.** Such a table gets one more snapshot, and the value stays for twice the retention. A tag, or a minimum number of snapshots, keeps it as it keeps the snapshot.

**Test.** `IcebergRetentionTest#aDeletedPartitionLeavesTheManifestsOfATableThatNobodyWritesTo`, which failed before.
