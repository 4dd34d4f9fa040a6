# A null-safe test of a struct's field always failed

**Found by** an independent tester (a model).

**How it showed.** `context.seats IS DISTINCT FROM seats` ended with DuckDB's internal error, if the struct had a list and `seats` had been added later.

**Cause.** DuckDB's Parquet reader cannot apply that test with a NULL constant to such a struct.

**Fix.** `FaultyTypes` finds the test in the plan, and the statement runs without filter pushdown. Files are still skipped.
The tester proposed to copy every struct that has a list, which would have made all queries read all of its fields.

**Cost.** Such a statement skips no row groups.

**Test.** `FaultyOperatorsIT#aFieldBesideAListCanBeComparedWithANullConstant`.
