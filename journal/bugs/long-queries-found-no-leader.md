# Listings found "no leader" on a healthy shard

**Fixed.** An independent tester (a model) found it.

**How it showed.** With 300 readers of a table of 10,000 files, 400 of 600 listings got 429, "no leader of group N can be reached", while that shard's commits went on.

**Cause.** A listing's query is long work, which waits for its tenant's turn at the leader. The node that forwarded it gave it the three seconds of a short one, and then took the silence for a missing leader. The leader went on with the work that nobody awaited.

**Fix.** Both ends give a long query one deadline, of 60 s: its sender waits that long, and the leader drops it unbegun after that. A dead leader is still noticed by asking the other replicas, and the search for its successor then starts afresh.
Every long query has the same deadline, so the request needs no field for it.

**The same mistake elsewhere.** The S3 port served reads whose clients had left while they were queued. It now drops them, as the catalog's port did.

**Result.** In the tester's script, none of 600 listings was refused for a leader. 33 got 429 because their tenant's replies had filled its share of a node's memory.

**Not done.** A client that leaves does not cancel the one query that its request has at the leader. A node's open jobs bound those, and each reads one page.

**Tests.** `ReplicationTest#theNodeThatForwardsALongQueryWaitsForItsTurnToo` and `#aLongQueryIsDroppedOnceItsSenderHasGivenUp`, and `AbandonedRequestTest`.
