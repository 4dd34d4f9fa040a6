# More scans stepped over the same deleted rows every time

**Found** by a reviewer (a model), from the code. **Fixed;** nothing that is stored or sent changes.

**How it showed.** Only in tests, once their rows kept tombstones. A table's timers were read across those of all released pins, a namespace's listing across all its dropped names, and a table's listing across all its deleted chunks.
The review also named the erasure of a deleted tenant's home rows, the walk over a shard's tables, and the store's queues of refills, moves, loose files and dropped claims.

**Cause.** Each began at a fixed key, or read on to the end of its range.

**Fix.** The catalog's rows and the store's index both [leap over known runs of tombstones](../design/dead-runs.md), so none of these scans had to change.

**Tests.** `DeadRowsTest`, `NameGrowthTest#noRequestStepsOverTheDroppedNamesAgain`, and `IndexDatabaseTest` for the one scan that all the store's queues use.
