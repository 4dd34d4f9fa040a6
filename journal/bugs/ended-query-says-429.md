# A stream that lost its worker failed with 429

**Found by** an independent tester (a model).

**How it showed.** The query's error had the code 429, where the manual says 503.

**Cause.** A query's error took the status of a refused request, which may be sent again.

**Fix.** A query that an outage has ended shows 503.

**Cost.** None.

**Test.** `QueriesIT#rowsAreReadBeforeTheEndAndTheQueryThenFailsWithItsProcess`.
