# A planned scan filtered by the wrong column

**Found by** an independent tester (a model), on engines. After `plan` was renamed and added again, Spark's `WHERE plan IS NULL` found nothing, and its backfill changed nothing.

**Cause.** Spark names the current snapshot in every scan, so Iceberg's client sends `use-snapshot-schema` with a filter in the present names. We believed the flag.

**Wrong guess.** That using the present schema for the current snapshot would do, as Iceberg's own scan does. But time travel to the current snapshot sends the same request
with the old names, and on a busy table the snapshot is no longer current when the request arrives.

**Fix.** The flag is ignored. A name prunes only if it means one column in each schema, from the snapshot's to the present one, that the filter fits. The client applies the
filter to the rows anyway.

**Cost.** A scan of a snapshot from before a name moved, or a column was widened, is not pruned by that column.

**Tests.** `PlannedNamesTest#aNameThatHasMovedSinceTheSnapshotPrunesByNeitherColumn` and `#theSnapshotsNameAndThePresentOneBothPrune`.
