# With shard 1 down, no tenant's query runs (open)

**Found by** a review of [the query service's design](../design/query-service.md#where-the-state-lives) (by a model).

**How it shows.** While shard 1 has no majority, a query is refused as unavailable, even if its tenant and tables are on other shards. Nothing is lost.

**Cause.** One shard keeps all queries, so that one order can share the workers fairly among tenants.

**Why it is not fixed.** Queries would have to move to their tenants' home shards, with another way to take turns, and stored queries would have to move in an upgrade. We did not try that.
Falling back to another shard is no cure, because a resent write would not find its key there and would run twice.

A second look found no small change either. Only reads could run without their key, but whether a statement reads is known only once a worker has parsed it. Its
pins, lease, result and erasure would also need the ledger, so that is a second ledger, with every worker polling both.

**Test.** `QueryLedgerTest#aQueryIsTakenWhileOnlyTheFirstShardIsDown` is expected to fail.
