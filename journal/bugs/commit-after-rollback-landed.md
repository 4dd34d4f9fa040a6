# A COMMIT just after a ROLLBACK landed the write

**Found by** an independent tester (a model), who sent one transaction's token twice over HTTP. No release had the bug.

**How it showed.** An `INSERT` began a transaction, and `ROLLBACK` succeeded. A `COMMIT` that was sent at once with the same token also succeeded, and the row was in the table.

**Cause.** Only the end of its pins makes a token useless. A rollback's pins were released like any other statement's, in the background after it had been reported as finished.
The PostgreSQL port was not affected, because it forgets its token.

**Fix.** `ROLLBACK` releases the transaction's pins itself, and does not finish until it has. A later `COMMIT` cannot renew the written table's pin, and fails with 410.
A `COMMIT` that is sent before the `ROLLBACK` has finished still races with it, and both can succeed.

**Test.** `PostgresPortIT#aTokenThatWasRolledBackCannotBeCommitted` failed before the fix.
