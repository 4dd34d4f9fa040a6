# Comparisons of rows took NULL for a value

**Found by** an independent tester (a model).

**How it showed.** `DELETE ... WHERE (id, v) NOT IN ((2, 3), (1, 5))` removed the row `(2, NULL)`.

**Cause.** DuckDB compares rows as structs, in which NULL equals NULL and is greater than all else.

**Fix.** `RowComparisons` writes out `=`, `<>`, `<`, `>`, `BETWEEN`, `IN` and `IS NULL` field by field. We turned down `IN (VALUES ...)`, in which a
quoted constant would no longer take its column's type. A long list keeps DuckDB's look-up for the rows that have no NULL.

**Cost.** A long list of rows reaches the limit on a syntax tree sooner. Rows that draw random numbers are refused where a field would be repeated.
Nothing was timed.

**Test.** `SqlStandardIT#rowsAreComparedFieldByField`.
The fix was written before any test had been seen to fail. We later took it out, and saw the failure.
