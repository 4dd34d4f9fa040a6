# A bare USING column of a MERGE is the target's

**Found by** an independent tester (a model), on the fixes to SQL.

**How it showed.** In `MERGE ... USING (id)` with an integer in the target and `1.0` in the source, `SET s = id` stored `1`,
where DuckDB stores `1.0`.

**Cause.** `Merge.edits` puts the target on the left of the join, and a bare USING column is the left one. It shows only where
equal keys differ in type or form.

**Still open.** No fix was tried, for lack of time. Swapping the sides would also change what a position such as `#1` means, and
perhaps the plan of the join. Naming the source, as in `x.id`, avoids the bug.

**Test.** `SqlCornersIT#aBareUsingColumnOfAMergeIsTheSources`, which is expected to fail.
