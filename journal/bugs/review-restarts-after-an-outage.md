# The review began again after every outage of a shard

**Found by** a reading of the code (by a model). The test then showed it.

**How it showed.** With a shard that failed to answer more often than a whole review takes, twenty attempts did not finish it. Tables whose names a rebuild had lost could stay unlisted. It was not tried on separate processes.

**Cause.** The first failure ended the review, and the next attempt knew nothing of it.

**Fix.** The node remembers which tenants' names and retention it has reviewed, and the last page of tables in each shard. It forgets them when another review is asked for, since a shard
has then gone back in time, and when it no longer leads the registry. Each attempt still compares the registry with the homes afresh, so it never acts on an old list of tenants.

A new leader of the registry begins again, and an attempt repeats the tenant or the page that was interrupted.

**Cost.** Two marks for each tenant are in memory during a review.

**Tests.** `InterruptedReviewTest#itGoesOnWhereItStopped` failed before the fix. `#butBeginsAgainAfterAnotherRebuild` guards the fix itself.
