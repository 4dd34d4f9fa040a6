# A bare USING column differed from DuckDB's in one kind of MERGE

**Found by** an independent tester (a model), on [the fix](sql-merge-using-column.md) that made that column the source's.

**How it showed.** A `MERGE ... USING (id)` has `WHEN MATCHED` and `WHEN NOT MATCHED BY SOURCE`, and inserts nothing. With an integer in the target and `1.0` in the source,
`SET s = id` stored `1.0`, where DuckDB 1.5.6 stores `1`. It shows only where equal keys differ in type or form.

**Cause.** `Merge.edits` always put the source on the left of the join. DuckDB takes the source's column too, but for that mix of clauses the target's.

**Fix.** DuckDB makes a right join for that mix, and so do we, with a semi join that keeps only the matches. Swapping the sides would have been shorter, but changes what a position such as `#2` means.
`WHEN NOT MATCHED THEN DO NOTHING` counts as an insertion, as it does in DuckDB.

**Cost.** One more join with the source's keys in such a statement, which was not measured.

**Tests.** `NamesAndNestedTypesIT#aBareUsingColumnIsTheTargetsInAMergeThatReachesUnmatchedRowsAndInsertsNone` and `#theOtherClausesDecideWhoseItIsButNotWhatAPositionMeans`, against plain DuckDB.
