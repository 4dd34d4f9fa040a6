# Retention was accepted and ignored

**Found by** an independent tester (a model), with Spark, for the branch `main`. A review of the code (by a model) found the rest.

**How it showed.** `REPLACE BRANCH main WITH SNAPSHOT RETENTION 50 SNAPSHOTS 30 DAYS` succeeded and was shown, and the snapshots expired by the
table's properties. `gc.enabled=false` and a tag's age did nothing either. A tag dropped through the native API left its age to the next
tag of that name, which an engine's expiry would then drop.

**Cause.** These were stored only to be shown to engines, whose own expiry obeys them. Ours, which always runs, never read them.

**Fix.** The branch's retention overrides the properties, as in Iceberg, and `gc.enabled=false` keeps every snapshot. A table that had either
gets it with its first command after the upgrade, so before its next expiry. A new age for tags is refused. Obeying it looked better at
first, but a stored age may be one that a permanent tag inherited, and we would then drop that tag ourselves. The native routes now clear a tag's age.

**Cost.** `CREATE TAG ... RETAIN` gets 400. A change of definition reads the present one once more.

**Tests.** `RetentionTest.retentionOnMainAndDisabledCollectionOverrideTheProperties` and `anAgeForTagsIsRefusedUnlessTheTableHasItAlready`, which failed
before the fix, and `HistoryRoutesTest.aNewTagDoesNotInheritTheAgeOfADroppedOne`.
