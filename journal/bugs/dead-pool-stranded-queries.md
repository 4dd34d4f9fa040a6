# A dead pool stranded its queries

**Fixed.** An independent tester (a model) found it.

**How it showed.** A pool's only worker died, and the operator set `pool=`. The waiting queries stayed until the next submission, which a full queue refuses.

**Cause.** Only a submission changed a tenant's pool in the ledger.

**Fix.** From level 7, setting the pool also sends the ledger a command that moves the queue. My first plan did both in one command, but the two state machines may not call each other. If the second command fails, the operator is told that the outcome is unknown, and sends the request again.

**Cost.** One more read and command when a pool is set.

**Test.** `OperatorLimitsTest#waitingQueriesLeaveAPoolWithTheirTenant`.
