# Queued queries started past the CPU quota

**Fixed.** An independent tester (a model) found it.

**How it showed.** With a quota of 2 s, 30 queries started over a minute after new SQL was refused, and the tenant used 440 s.

**Cause.** Only the submission was checked.

**Fix.** The worker checks again before the first attempt, if the query has waited for 20 s. It does not check a fresher one, which would let a worker that has not yet heard of a raised quota fail what another node has just accepted.

**Cost.** None on the usual path.

**Test.** `FailedAttemptsTest#aQueryThatWaitedWhileTheQuotaWasSpentStartsOnlyIfItDeletes`.
