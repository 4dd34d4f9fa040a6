# A COMMIT just after a ROLLBACK landed the write

**Found by** an independent tester (a model), who sent one transaction's token twice over HTTP. No release had the bug.

**How it showed.** An `INSERT` began a transaction, and `ROLLBACK` succeeded. A `COMMIT` that was sent at once with the same token also succeeded, and the row was in the table.

**Cause.** Only the end of its pins makes a token useless. A rollback's pins were released like any other statement's, in the background after it had been reported as finished.
The PostgreSQL port was not affected, because it forgets its token.

**Fix.** `ROLLBACK` releases the transaction's pins itself, and does not finish until it has. A later `COMMIT` cannot renew the written table's pin, and fails with 410.
That left a race, in which a `COMMIT` and a `ROLLBACK` that were sent together both succeeded. So each now first writes its own name to one key in the table's location.
The store takes only the first, and the other statement fails with 410. This costs a transaction that has changed rows one more small upload, which we did not time.

**Test.** `QueriesIT#aTokenThatWasRolledBackCannotBeCommitted` failed before the first fix, and `#ofACommitAndARollbackThatRaceExactlyOneSucceeds` before the second.
