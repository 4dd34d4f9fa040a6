# A lost connection kept half of its transaction

**Found by** the author of the PostgreSQL port, who left it as an expected failure.

**How it showed.** A client sent `BEGIN` and a `DELETE`, and lost its connection before the `INSERT` that was to replace the rows. The rows stayed deleted.

**Cause.** The port accepted `BEGIN`, since drivers send it unasked, but committed each write at once. It made a later `ROLLBACK` an error.
A client that is gone cannot be given that error.

**Fix.** At first, a change of rows was refused inside a transaction. Now it is [held back until `COMMIT`](../design/transactions.md), and what cannot be held back is refused once rows have been changed.

**Test.** `PostgresTransactionsIT#aLostConnectionUndoesItsTransaction`.
