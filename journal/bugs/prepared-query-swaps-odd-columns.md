# A prepared query read one column under another's name

**Found by** an independent tester (a model).

**How it showed.** After a replacement swapped `price (usd)` and `price (eur)`, a prepared JDBC `SELECT *` gave euros for dollars.

**Cause.** [An earlier fix](prepared-query-fails-on-a-new-value.md) ignored names that look like expressions, and so also these.

**Fix.** If only such names differ, the port describes the statement again with the values that it had when the client was last told. If that gives the names that were told, the values made the difference. Otherwise the plan is stale.

**What we rejected.** The port has no syntax tree, so it cannot tell which columns of `SELECT *, ? + 1` come from which item. Describing each statement with neutral values beforehand would cost every client a second trip.

**Cost.** A reused statement that returns a parameter's expression with no alias makes a second trip to a worker. The former values count against the tenant's memory on the port.

**Test.** `PostgresPortIT#aPreparedQueryFollowsColumnsWhoseNamesLookLikeExpressions`.
