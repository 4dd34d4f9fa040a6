# A SQL write from a fast clock ran twice after a rebuild (mostly fixed)

**Found by** reasoning, as the case that [an earlier fix](resent-sql-write-lands-twice.md) left.

**How it showed.** In tests only. A rebuild loses a query whose key is dated after the rebuild, because its client's clock was ahead. The resend looks new to the ledger, and writes again.

**Cause.** The table's shard still had the first commit, but under a random key.

**Fix.** A change to a table's rows takes its key from the client's. The table refuses the second change under that key, and the query fails with 500 and says to check its effect.

We first meant to give that key to a statement's first change only. But a table keeps a refusal by key and fingerprint, so a first change that lost a conflict would have shut nothing out. The same rule lets all tries share the key.

**What is left.** The key must carry the client's date, and a table refuses old dates. So it is used only within half a key's lifetime, 30 minutes, of that date, and a long query gets a fresh one as before.
Statements that change names or columns keep random keys, because a home shard lets no corrected request use a refused key.

**Cost.** One field in a checkpoint.

**Tests.** `SqlRerunsIT#aWriteHappensOnceThoughTheLedgerHasLostItsQuery` runs the engine twice against a real node. `WorkerTest#aResendThatPassesForNewAfterARebuildCommitsUnderTheSameKey` covers the ledger's half. No real rebuild was run with a fast client.

`QueryLedgerTest#norOnceTheTimeInItsKeyHasPassed` is the expected failure for what is left. The ledger cannot fix it: it has lost every trace of the key, and the key's date is one that a new request from a right clock could have.
