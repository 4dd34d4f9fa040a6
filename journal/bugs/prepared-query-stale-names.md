# A prepared query gave one column's values under another's name

**Found by** an independent tester (a model). No release had it.

**How it showed.** A table was replaced by one with the same types in another order. A prepared `SELECT *` in PostgreSQL's JDBC driver then returned `credit` for `debit`.

**Cause.** From its sixth run on, that driver keeps the description that it was last given. The server checked only that the types were still the same.

**Fix.** It checks the names too, and answers with PostgreSQL's error for a stale plan. The driver then prepares the statement again by itself.

**Test.** `PostgresPortIT#aPreparedQueryFollowsItsColumnsNamesThroughAReplacement` failed before the fix.
