# A deleted tenant's results stayed in the store

**Found by** an independent tester (a model), on what one tenant can do to the others.

**How it showed.** The tenant's name was free again while the pages of its results still held its rows, for up to a day.

**Cause.** A deletion asked the home shard and the tables' shards, and never the ledger of queries.

**Fix.** It also has the ledger end the tenant's queries and make their erasure due, a thousand at a time, and frees the name
only when none is left. Workers do the erasing, as for any query.

**Cost.** A new command in the ledger. A deletion now waits for a worker if the tenant ever ran a query that is still
remembered.

**Test.** `TenantsTest#aDeletionWaitsForTheTenantsQueriesToBeErasedAndHasThatDoneAtOnce`.
