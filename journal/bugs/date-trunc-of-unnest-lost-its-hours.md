# date_trunc of an unnested list lost the time of day

**Found by** a developer (a model), while mending the repeated hour.

**How it showed.** `date_trunc('hour', unnest(times))` gave midnight for every time.

**Cause.** Our macro had an overload for dates. DuckDB does not know the type of `unnest` when it chooses an overload, chose that one, and cast the
value to a date.

**Fix.** The macro has no overloads, and asks `typeof`.

**Cost.** `date_trunc('day', NULL)` with an untyped NULL now needs a cast, as in stock DuckDB.

**Test.** `SqlStandardIT#theHoursOfAnUnnestedListAreKept`.
The fix was written before any test had been seen to fail. We later took it out, and saw the failure.
