# A statement that had begun to commit could run for ever

**Found by** a reviewer (a model), after an independent tester (a model) saw one `INSERT` still `running` 45 s after its submission.

**That sighting was most likely no bug.** The tester's log shows that all three nodes were down while the product was built again. A lease lasts 10 s of the log's time, which stands still meanwhile. In a repeat with such kills,
statements took up to 84 s, and none of 1,314 was still open 20 s after the nodes were back.

**How it showed.** With `query.max-result-bytes` too small for a write's count, an `INSERT` landed and stayed `running` long after `query.max-seconds`. Its cancel got 409, and it kept a slot of its worker.
By the code, any lasting 429 or 500 after the start of the commit did the same, such as a store with no room for the result.

**Cause.** Neither the deadline nor the limit of 20 tries applies to a statement that is committing, since only a resend can tell its outcome. The resend of a commit that landed succeeds for as long as its snapshot is kept, so its key's age did not end it either.

**Fix.** The worker gives up at the first failure that comes `request-key.seconds` after the deadline, and the statement fails with 500. The ledger's rules are unchanged.

**Cost.** With the defaults, a write whose outcome cannot be learned for 25 hours is reported as unknown, where it used to wait. Until then it still keeps its slot.

**Test.** `WorkerTest#aCommitThatNeverGetsAnAnswerIsTriedPastItsDeadlineButNotForEver` failed without the fix. On three real nodes, with a deadline of 20 s and keys of 10 s, the statement was still running at 100 s, and now fails at 38 s.

## A write that had landed waited as long

**Found by** the same reviewer, from the code. A write whose commit had succeeded, but whose one-row result could not be stored, kept its slot for those 25 hours and was then reported as unknown.

**Cause.** The engine gave the worker an outcome only together with its result, so the worker could not tell a failed result from a failed commit.

**Fix.** The engine says when the write has landed. If the result still fails a minute later, the statement finishes with its count of changed rows and no page.

**Cost.** The `rows` route of such a statement gives 410, and Flight SQL gives its count but no result set.

**Tests.** `WorkerTest#aWriteThatLandedFinishesThoughItsCountCannotBeStored` failed without the fix. `SqlRerunsIT#aWriteWhoseResultIsRefusedHasSaidThatItLanded` covers the real engine's part.
