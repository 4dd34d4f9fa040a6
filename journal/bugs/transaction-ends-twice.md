# A transaction could be ended twice

**Found by** an independent tester (a model).

**How it showed.** Over HTTP, a `COMMIT` landed after a `ROLLBACK` with an earlier token. A repeated `COMMIT` reported a conflict with its own first
copy, so the client ran the transaction again.

**Cause.** A transaction had no identity. Its end was recorded only with the table that it had changed, and only as a verb.

**Fix.** Its token holds the id of its first query. A `COMMIT` or `ROLLBACK` is submitted under a request key made from that id and the credential, so
the query ledger takes only the first. The record with the table stays, for two credentials that share a token.

**Cost.** A `COMMIT` that has failed or been cancelled cannot be tried again. The key lasts only as long as the query's result, a day by default.

**Test.** `QueriesIT#norCanALaterTokenOfItsTransaction` and `#aSecondCommitGetsTheAnswerOfTheFirst`.

**A repair.** The second ending was refused with the status 410, where 0.4.0 gave a query that failed with that code. An independent load that was written for 0.4.0 took this for a broken promise in every run, and we long called that its own mistake. The latecomer is a failed query again; `#aTokenThatWasRolledBackCannotBeCommitted` now demands that.
