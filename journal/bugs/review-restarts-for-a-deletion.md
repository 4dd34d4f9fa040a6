# The review began again whenever a tenant was deleted

**Found by** a reading of the code (by a model). The test then showed it.

**How it showed.** A tenant that was deleted after the review had read the registry ended that review. Where tenants come and go all the time, none would finish.

**Cause.** The review saw a closed account with a live registration, and finished the deletion. The registry answered 404, since the deletion was complete.

**Fix.** That answer counts as done. It costs nothing. [An outage of a shard](review-restarts-after-an-outage.md) did the same.

**Test.** `ReviewTest#aReviewEndsThoughATenantIsDeletedWheneverItHasReadTheRegistry` failed before the fix.
