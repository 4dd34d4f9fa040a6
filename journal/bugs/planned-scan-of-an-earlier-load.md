# A planned scan of a table that was loaded earlier

**Found by** an independent tester (a model), on the clients, with PyIceberg and `rest-scan-planning-enabled=true`.

## A held snapshot could not be planned (fixed)

**How it showed.** A table was loaded at snapshot 1, which later commits expired. `scan(snapshot_id=1)` got 400, though the load still held it and a scan from the manifests worked.

**Cause.** The planner looked only among the listed snapshots, and then wanted a new hold.

**Fix.** It also looks among the held ones, and is content with an earlier hold, as reading a manifest list is (`SnapshotHolds`).

**Cost.** An id that an engine chose has no index. If it is not listed, the search reads the table's held snapshots, a thousand at a time. Not timed.

**Test.** `HoldsTest.anExpiredSnapshotIsPlannedForAsLongAsALoadHoldsIt`, for both kinds of id. It failed before the fix.

## The plan is of the table that has the name now (fixed for PyIceberg)

**How it showed.** After a replacement, `scan()` gave the new rows in the old columns, as NULLs. After another table took the name, `scan(snapshot_id=1).count()` was that table's count.

**Cause.** PyIceberg 0.11 sends the table's name, the columns' names and the filter, and a snapshot id only if the caller gave one. It sends no UUID or schema, and uses its catalog's token.

**Why no plan is right.** An earlier and a fresh load of one catalog send the same bytes, and need different answers. So no reply is right for both. Snapshot ids that differ between tables
would mend only the scans that give one, and would change the stored ids.

**Fix.** `/v1/config` overrides `rest-scan-planning-enabled` with `false`, so the same program reads the manifests of the snapshot that it loaded. A catalog that was opened on an earlier release still asks, and gets 400.
Java's library was not tried.

**Cost.** PyIceberg has no planning on the server. Not timed.

**Tests.** `test_pyiceberg_features.py#test_a_planned_scan_of_an_earlier_load_gives_that_loads_rows` and `test_a_catalog_that_was_opened_on_an_earlier_release_is_refused_plans`, which both failed before.
