# A large CSV was slow, and kept other tenants' posts waiting

**Found by** independent testers (models), on the clients.

**How it showed.** A CSV of 20 MiB with 10 million cells and `create=true` got no answer in 15 seconds, with heaps of 1 GB. Another tenant's large posts waited 10 to 25 seconds beside such a post.

**Cause.** The post was parsed five times, and each pass kept its rows, and so the node's one large allowance, though only the last wrote them. Every cell went through several patterns,
and was tried as three types.

**Fix.** Guessing a new table's columns takes one pass. It and the rehearsal keep no rows, so they need no large allowance. Short, plain numbers skip the patterns.
A post of several lots lets another tenant have the allowance whenever it has let its rows go, so that tenant waits for one lot and not for the whole post.
At most four posts are paused like that, since each keeps a thread and a small allowance.

The rehearsal stays, so that a bad post stages no table. That leaves four passes for a post of several lots.

**Measured.** On three nodes that shared eight busy cores, the post took 6.6 and 7.4 seconds. Another tenant's posts of 2 MB, sent one after another beside it, took at most 1.1 seconds. That is one run.

**Cost.** A paused post waits behind its own tenant's other large posts too. A posted Parquet file that is rewritten is not paused, since it holds a process: it still gives way only after 30 seconds.

**Tests.** `EncodersTest#anotherTenantsLargeTaskRunsBetweenTwoLotsAndNeverBesideOne` and `NewColumnsTest#guessingAndRehearsingKeepNoRows`. No test has a limit on the time.
