# A replacement was refused because of a column that it dropped

**Found by** an independent tester (a model), on the clients and connectors. [An earlier fix](last-added-spec-exists.md) had caused it.

**How it showed.** On a table with the columns `ts` and `ts_day`, `CREATE OR REPLACE TABLE t PARTITIONED BY (day(ts)) AS SELECT ts FROM t` got 400.

**Cause.** To see whether the table had the new spec already, `LastAdded` bound it to the old columns. Binding checks the names of partition fields against those of columns.

**Fix.** The spec is compared without any columns. Iceberg's builder still checks it against the new ones.

**Cost.** None.

**Test.** `EvolutionTest#aNewPartitionFieldMayTakeTheNameOfAColumnThatTheSameCommitDrops`, which failed before the fix.

**A related suspicion was wrong.** A removed spec that is [listed again](commit-under-a-removed-spec.md) cannot clash with a column's name, since every new schema is held against
removed specs too. `EvolutionTest#noColumnTakesTheNameOfAFieldOfARemovedSpecWhichMayBeListedAgain` shows that, and passed without any change.
