# A bare USING column differs from DuckDB's in one kind of MERGE

**Found by** an independent tester (a model), on [the fix](bug-sql-merge-using-column.md) that made that column the source's.

**How it shows.** A `MERGE ... USING (id)` has `WHEN MATCHED` and `WHEN NOT MATCHED BY SOURCE`, and inserts nothing. With an integer in the target and `1.0` in the source,
`SET s = id` stores `1.0`, where DuckDB 1.5.6 stores `1`. It shows only where equal keys differ in type or form.

**Cause.** `Merge.edits` always puts the source on the left of the join. DuckDB takes the source's column too, but for that mix of clauses the target's.

**It is still open,** and no fix was tried.

**Test.** `SqlCornersIT#aBareUsingColumnIsTheTargetsInAMergeThatReachesUnmatchedRowsAndInsertsNone` is expected to fail.
