# The search for moved rows judged files, and not rows

**Found by** an independent tester (a model), who tried [the earlier fix](equality-delete-misses-a-moved-row.md). The third case was its lead, from reading.

**How it showed.**

1. One commit deleted a key in the old spec, and two others in the new. All three had moved to one file. It was acknowledged, and the first row stayed.
2. A key had a stale row in the old spec, and a fresh one that was appended in the new. Once the fresh row's file had been rewritten, a delete of the stale row got 409. Release 0.4.0 took it.
3. A table's spec changed and changed back. A delete then missed a row that had moved in between.

**Cause.** `OvertakenDeletes` passed over a file if any delete of the commit reached it, whatever its keys. It took every row of a rewritten file for a moved one. And since that would have stopped ordinary upserts, it did not search for the present spec's deletes.

**Fix.** The commit's own deletes are now applied row by row, like those that the table has. `Moves` lists the files that retained commits removed or deleted from while they added rows in another spec.
A key counts as moved only if one of those commits took a live row with it out of the delete's partition. That test is safe for the present spec too.

We weighed accepting any key that still has a live row in its partition. That would miss one of two rows with the same key, so it is used only for a former spec, and for moves whose snapshots have expired.

**What was left.** Once a move has expired, a delete can miss its row if the spec has changed back, or if a second row with the key stayed. Iceberg's rules keep such a row as well. [One stricter rule](equality-delete-misses-a-moved-row.md#one-rule-in-place-of-the-guesses) has since replaced this fix.

**Cost.** While a table's last move is retained, a commit of a partition's equality deletes lists the changes of each retained rewrite up to it. The files that rows left are read only after a row has been found. Neither was timed.

**Tests.** In `MovedRowsIT`, `alsoIfItsCommitDeletesOtherKeysInTheNewSpec`, `aStaleRowCanBeDeletedThoughItsSuccessorSharesAFileWithMovedRows` and `alsoOnceItsFirstSpecIsTheTablesAgain` failed before.
`alsoIfAnotherRowWithThatKeyStays` guards against the simpler fix, and `alsoIfItsNewSpecHasPartitions` brings back a case that the earlier fix had dropped from the suite.
