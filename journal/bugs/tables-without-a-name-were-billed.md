# Tables that never got a name were billed

**Found by** an independent tester (a model).

**How it showed.** Eight senders raced to create one table, and their 40,000 events were billed as 75,000. After dropping its only table, the tenant still had 637,709 stored bytes, and its posts got 403.

**Cause.** A first post or a `CREATE TABLE AS` commits to a staged table, and the shard metered that at once. The loser of the race then waited 25 hours for its timer.

**Fix.** A staged table keeps its use in its own row, which is metered when it gets its name.

**Test.** `MeteringTest#aStagedTableIsBilledOnlyOnceItHasAName`.
