# COMMIT did not check what a failed statement had read

**Found by** an independent tester (a model).

**How it showed.** A cast failed and quoted the value `free`. Another client changed that row, and the transaction went on from a savepoint and committed with no conflict.

**Cause.** A transaction's reads travel in its token, and only a statement that succeeded gave a new one.

**Fix.** A statement that fails with 400 after it began to read puts a token in its error, with its pins and reads and none of its writes. The PostgreSQL port takes it by itself. Our first draft did so for every 400, but the port tries some statements twice to type a null, and each first try would have counted as a read of the whole table.

**Cost.** The ledger's problem has a new field. An HTTP client that goes on with its older token stays unchecked, as before.

**Test.** `PostgresTransactionsIT#whatAFailedStatementReadIsCheckedToo`. All three cases failed before.

**What a tester then found.** A client that rolled back with its older token left the failed statement's pins behind. Those are now released, and the token keeps only the snapshot that was read, as it does after DDL. Such a table counts as read whole.
