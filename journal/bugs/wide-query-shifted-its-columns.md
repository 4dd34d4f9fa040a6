# A query of over 2,048 columns stored its values under other columns' names

**Found by** an independent tester (a model).

**How it showed.** After a `CREATE TABLE AS` of 2,100 columns, the first three held 52, 53 and 54 in place of 0, 1 and 2. It struck ten tries of twelve.

**Cause.** We gathered the rows of `DESCRIBE` with `list()` and no order. DuckDB gives them in chunks of 2,048, which its threads take in any order.

**Fix.** `Sql.describing` numbers the rows and orders the list. Statements and the listing of a view's columns both use it.

**The same mistake elsewhere.** We read every other aggregate in our own SQL. `FooterQuery` orders a file's columns, and takes its other two lists as sets.
`TouchedFiles` reads its strings into a map, and sorts the positions itself. dbt's `listagg` has the order that its caller gives.

**Cost.** None that we could see; it was not timed.

**Test.** `SqlGuardsIT#eachOfThousandsOfColumnsKeepsItsValue`. The fault was a race, so the test has four chunks.
