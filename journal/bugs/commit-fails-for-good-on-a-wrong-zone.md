# A COMMIT with a wrong time zone could not be corrected

**Found by** an independent tester (a model).

**How it showed.** It failed with 400, and gave that error again when it was sent with a right zone.

**Cause.** Our own fix for repeated commits keeps the first one's outcome, and the zone was checked first.

**Fix.** `COMMIT` and `ROLLBACK` do not look at the zone, which they never used.

**Cost.** None.

**Test.** `QueriesIT#aCommitDoesNotFailForAZoneThatItHasNoUseFor`, which failed before.
