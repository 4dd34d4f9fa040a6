# A bare USING column of a MERGE is the target's

**Found by** an independent tester (a model), on the fixes to SQL.

**How it showed.** In `MERGE ... USING (id)` with an integer in the target and `1.0` in the source, `SET s = id` stored `1`,
where DuckDB stores `1.0`.

**Cause.** `Merge.edits` puts the target on the left of the join, and a bare USING column is the left one. It shows only where
equal keys differ in type or form.

**Fix.** The source is on the left of that join. We had feared that this would change what a position such as `#1` means. It does, and
plain DuckDB showed that the new meaning is its own. A position in `ON` meant another column in each of the three joins, and is now refused, as
the manual already said.

**Cost.** None measured. The optimizer still chooses which side to build.

**Test.** `NamesAndNestedTypesIT#aBareUsingColumnOfAMergeIsTheSources`, against plain DuckDB.
