# A finished cascade dropped a later schema

**Found by** an independent tester (a model).

**How it showed.** A worker was paused during `DROP SCHEMA ... CASCADE`, and another finished it. When the first woke, it dropped a schema that had
been created since.

**Cause.** Each preliminary drop got a new request key whenever it was sent, and a schema has no UUID.

**Fix.** Their keys are derived from the statement's saved key, so a late copy gets the first answer.

**Cost.** None.

**Test.** `SqlConflictsIT#aWorkerThatWakesAfterItsCascadeDropsNoLaterSchema`.
