# A worker whose disk had just filled failed SELECT 1 for good

**Found by** an independent tester (a model).

**How it showed.** The query got 400, for a column that was "nested over 64 levels deep", beside two healthy workers.

**Cause.** Arrow unpacks its native library at its first use, and reports a failure with the exception that it also uses for deep nesting.

**Fix.** If the cause is an I/O error, the worker hands the query on.

**Cost.** None.

**Test.** `SqlGuardsIT#aDiskThatFailsBeforeTheFirstResultIsNotBlamedOnTheQuery`, which takes the process's temporary directory away, and fails without the fix. Our first test set a tiny `sql.disk-bytes`, and passed with no fix.
