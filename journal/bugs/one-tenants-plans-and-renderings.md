# One tenant's plans could exhaust a node, and its renderings stop everyone's

A review of the code (by a model) traced both, and the tests below reproduced them without running a node out of memory.

Each planned scan built its own index of delete files, of up to 32 MiB, and nothing limited how many did so at once. A page also listed, for each of its 1,000 files, every delete that may apply, so 30,000 table-wide deletes would have made 30 million references.
And the four places for large renderings went to whoever came first, and were held across reads of the store, so four slow tables of one tenant kept every other large table from loading.

`LargeWork` now gives out both kinds of place, and a tenant gets at most half. It waits for its own share first, so its queue is not in front of other tenants. A plan needs a place once its deletes fill a page, and after waiting it takes the index that another plan has
built meanwhile. A page holds fewer files where it could otherwise pass 250,000 references.

A tenant that is alone on a node now renders two large tables at once instead of four, and builds one large index at a time. We did not measure that. `LargeWorkTest` shows it.
