# A statement that was described first was billed three times

**Found by** an independent tester (a model).

**How it showed.** Five queries by asyncpg were billed as 15, and a `COPY FROM` as two.

**Cause.** The port's own questions about types were counted as queries.

**Fix.** A statement that is only described is not counted. Its CPU time still is.

**Cost.** None.

**Test.** `BillingIT#aStatementThatIsDescribedFirstIsBilledOnce`.
