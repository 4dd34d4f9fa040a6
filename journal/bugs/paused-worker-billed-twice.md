# A paused worker billed a query's bytes twice

**Fixed.** An independent tester (a model) found it.

**How it showed.** Another worker reran the query, and the first charged its bytes too when it woke.

**Cause.** A worker charged them before the ledger had taken its end.

**Fix.** It charges them afterwards. CPU time is still charged as it is spent, so the bill can have some that the query's record lacks. The known issues say so.

**Cost.** If a worker dies just after the ledger has taken the end, those bytes are not billed.

**Test.** `FailedAttemptsTest#bytesAreChargedOnlyForAnEndThatTheLedgerTakes`.
