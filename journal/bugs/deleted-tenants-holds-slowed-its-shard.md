# Deleting a tenant cost the square of its holds

**Found** by an independent tester (a model). **Fixed;** nothing that is stored or sent changes.

**How it showed.** A tenant with 30,000 holds on one table was deleted. For the next minute, a neighbour's commits took 32 ms at the median, against 3.

**Cause.** `Garbage` scanned the released snapshots from their start for each one, 64 times a step, and `Leases` scanned the pins from theirs at each step.

**Fix.** A step reads its released snapshots in one scan, and all scans [leap over known runs of tombstones](../design/dead-runs.md).

**Test.** `DeadRowsTest#aDeletedTenantsPinsAreReleased`.
