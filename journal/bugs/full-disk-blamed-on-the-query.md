# A worker whose disk had just filled failed SELECT 1 for good

**Found by** an independent tester (a model).

**How it showed.** The query got 400, for a column that was "nested over 64 levels deep", beside two healthy workers.

**Cause.** Arrow unpacks its native library at its first use, and reports a failure with the exception that it also uses for deep nesting.

**Fix.** The library is loaded in a step of its own, whose failure hands the query on. A first fix looked for an I/O error as the exception's cause. Arrow sets none, and the tester's script still failed.

**Cost.** None.

**Test.** `LockdownTest#aDiskThatFailsAsAProcessStartsIsNotBlamedOnTheQuery`, which takes the process's temporary directory away, and fails without the fix. Our first tests struck too late, since a process loads the library as it warms up.
