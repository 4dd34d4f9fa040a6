# After a rebuild, a drop of a stale name dropped an intact table

**Found by** an independent tester (a model), on the core, with four real nodes.

**How it showed.** `staging` was renamed to `report`, and then a rebuild took the tenant's home shard back to before the rename. The table's
own shard lost nothing. A `DELETE` of `staging`, resent through the outage, arrived before the review. It got 204, and `report` was gone, for 3 tenants of 3.

**Cause.** A drop or a rename took the table from the home's row, and then quoted whichever name version the table had. Nothing compared the table's
own name with the one in the request. That is safe only while the two shards agree.

**Fix.** The read that fetches the version also has the name, and the two are now compared. If they differ, the request frees the stale name
as the review would, and starts again, so it gets 404 and its key keeps that answer. The step still quotes the version, so the name cannot change
in between. Refusing without freeing the name would have left it taken, and the key unbound, until the review came.

**Cost.** A change that loses a race for its name makes one more read and one more log entry. Other requests make none. No format changed.

**Tests.** `BeforeTheReviewTest#aDropOfANameThatOnlyTheRebuiltHomeHasSparesTheTable` and `#aRenameOfSuchANameLeavesTheTableWhereItIs` failed before the fix.
They run real shards in memory. The tester's script, on real nodes, failed before the fix and passes with it.
