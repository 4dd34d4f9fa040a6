# A dropped table's released pins slowed its shard

**Found** by an independent tester (a model). **Fixed;** nothing that is stored or sent changes.

**How it showed.** A table had 10,000 partitions, and 20,000 snapshots that had each been pinned and released. For 70 s after its drop, a neighbour's median commit was 32 ms, against 2.4.

**Cause.** For each chunk, the drop looks for the newest held snapshot. That scan crossed the tombstone of every released pin, if only because `TableRows.take` took one step more than it needed.

**Fix.** It stops at its last row, and all scans [leap over known runs of tombstones](../design/dead-runs.md).

**Test.** `DeadRowsTest#aTableIsDroppedAfterItsPinsWereReleased`. Without the fix, one command there touches 27,251 keys.
