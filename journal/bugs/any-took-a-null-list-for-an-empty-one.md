# ANY and ALL took a NULL list for an empty one

**Found by** an independent tester (a model).

**How it showed.** `DELETE ... WHERE id <> ALL(?)` with a null parameter emptied the table. `id NOT IN ?` with `[1, null]` matched rows too.

**Cause.** DuckDB unnests the list, which gives no rows for NULL. It reads `IN` before a list as `contains`, which passes over NULL elements.

**Fix.** `ListTests` puts the list through a macro that gives `[NULL]` for NULL. A plain `coalesce` was not enough: it failed on arrays of fixed
length, and let a string pass for a list of NULLs. `IN` before a list that is written out or sent as a parameter becomes `= ANY` if an element can be
NULL. Before any other value it stays DuckDB's `contains`, since the syntax tree does not tell a list from a string or a map.

**Cost.** Such a column has another name unless it has an alias. `= ANY [1]` without parentheses is refused. Nothing was timed.

**Test.** `SqlStandardIT#aNullListIsUnknownAndNotEmpty`.
The fix was written before any test had been seen to fail. We later took it out, and saw the failure.
