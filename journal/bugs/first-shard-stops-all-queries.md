# With shard 1 down, no tenant's query ran

**Found by** a review of [the query service's design](../design/query-service.md#where-the-state-lives) (by a model).

**How it showed.** While shard 1 had no majority, a query was refused as unavailable, even if its tenant and tables were on other shards. Nothing was lost.

**Cause.** One shard kept all queries, so that one order could share the workers fairly among tenants.

**Fix.** [Each home shard keeps its own tenants' queries](../design/queries-in-home-shards.md). We had twice looked for a smaller change and found none.
Falling back to another shard is no cure, because a resent write would not find its key there and would run twice.

**Tests.** `QueryLedgerTest#aQueryIsTakenWhileOnlyTheFirstShardIsDown`, `OffersTest#aShardThatDoesNotAnswerHoldsUpNoOthersQuery`, and `QueryMigrationTest` for the upgrade.
