# A prepared query failed on a new value

**Found by** an independent tester (a model).

**How it showed.** Through JDBC, its sixth run got "cached plan must not change result type".

**Cause.** A column with no alias is named after its expression, which holds the values, and the port compared names.

**Fix.** It ignores names that look like expressions if the statement has parameters. Other names still count, since `SELECT *` must notice columns
that were swapped.

**Cost.** The client keeps the label that it was first told.

**Test.** `PostgresTransactionsIT#aReusedQueryTakesANullStringInsideATransaction`.
