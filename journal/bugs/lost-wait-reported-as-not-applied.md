# The client said "not applied" of changes that went on

**Found by** an independent tester (a model), on clients and connectors, for queries. A review of the code (by a model) found the operator's calls.

**How it showed.** `queries().run("INSERT ...")` threw `UNAVAILABLE` when its thread was interrupted, and `UNAUTHENTICATED` when its token ran out.
Both mean that nothing was applied, and the insert landed. A node's removal whose replies were lost was `UNAVAILABLE` too, which is exit code 4.

**Cause.** `Query.await` passed on the failure of a poll as if it were the query's. `Admin` sent its changes in the mode for reads, which is safe to
resend and therefore never reported a doubt.

**Fix.** A wait that ends without the query's outcome is `UNKNOWN`, and names the query. A new mode, `Resend.REPEATABLE`, resends freely but gives up
with `UNKNOWN` if an attempt may have arrived. Changes to nodes and shards, rebuilds, ending a pin and cancelling a query use it.

Cancelling the query on an interrupt was rejected: the cancellation can lose to the commit or find no cluster, so the doubt would remain.

**Cost.** An interrupted `SELECT` is `UNKNOWN` too, because the client does not parse SQL.

**Test.** `LostContactTest`.
