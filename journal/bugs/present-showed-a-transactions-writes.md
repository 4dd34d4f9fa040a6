# A read at the present time saw its transaction's own writes

**Found by** an independent tester (a model).

**How it showed.** `DELETE FROM t`, and then a refill from `t AT (TIMESTAMP => now())`, committed an empty table. No release had this.

**Cause.** To have `COMMIT` check such a read, we had made it an ordinary one.

**Fix.** It is refused once the transaction has changed that table.

**Cost.** Such a refill must name a snapshot.

**Test.** `PostgresTransactionsIT#andNeverShowsTheTransactionsOwnWrites`. Only the tester's script was seen to fail.
