# A restore to before the table existed emptied it

**Found by** a tester (a model).

**How it showed.** `table restore --as-of` with the wrong hour exited with 0 and left no rows. `AT (TIMESTAMP => ...)` gave none either.

**Cause.** The search for a time fell back to snapshot 0, the empty table, until that had expired.

**Fix.** That answer now needs a time at which the table is known to have existed. Every interface asks the same query of the shard, so one check covers restores, tags, pins, listings and SQL.

**Options.** Refusing every time before the first snapshot is simplest, but a table that was really empty then has a right answer. Storing the time of creation would need a new format, and would not help the tables that exist.
A definition already lists the times of up to 100 earlier ones, so we use the oldest. For a `CREATE TABLE ... AS` that is its commit, and not its start. If the list has lost its first entries, a time at which the table was empty can be refused too.
Only a read changes, so replicas need not agree on it. A node of release 0.5.0 gives the old answer until it is upgraded.

**Test.** `RetentionTest#aTimeBeforeTheTableFindsNoSnapshotAndOneBeforeItsRowsTheEmptyOne`.
