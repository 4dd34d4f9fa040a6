# A name reached a table of another namespace

**Found by** an independent tester (a model), on the fixes to SQL.

**How it showed.** With the namespaces `Sales` and `sales`, `DROP TABLE IF EXISTS Sales.y` dropped `sales.y`, and
`CREATE OR REPLACE TABLE Sales.y` replaced it. The manual says that the namespace is chosen first.

**Cause.** A name had up to four spellings, two of its namespace times two of its table, and the first that existed won. A table
that was missing from `Sales` was therefore looked for in `sales`. Reads and writes of rows used the same list.

**Fix.** `Namespaces.spelled` chooses the namespace, once for an attempt, and `Name.spellings` varies only the table's name. The
separate rule for new names is gone.

**Cost.** A namespace that is written with unquoted capitals takes one more look-up. It was not measured. An attempt that follows
the creation of `Sales` chooses anew; by the code, a write that had found `sales.y` then fails, as its table's UUID is bound.

**Test.** `NamesAndNestedTypesIT#aNameNeverReachesPastTheNamespaceThatExistsAsWritten`.
