# A suspension that had long ended stopped pinned reads in an outage

**Found by** an independent tester (a model), on the operator's tools, at `e174514a`. It had been an unreproduced lead of an earlier tester.

**How it showed.** On five nodes, a tenant was suspended through one node, and resumed through another. A minute later it pinned a snapshot, and two holders of its home shard were killed.
The first node then gave 503 for every object of the pin, and 429 for its listing. A tenant that had never been suspended was served.

**Cause.** Pinned reads outlast the home shard unless the node has heard that access has ended. A node read a keyring again only when the tenant next called it.
A revocation is final, but a suspension is not, so that news could stay for ever, in memory and in `keyrings/`.

**Considered.** Letting the news expire would serve a tenant that is still suspended. Telling every node of a resumption would miss a node that is down.

**Fix.** Every 10 s a node reads again the keyring of each tenant that it remembers as suspended. The kept copy now names the home shard, so that this goes on after a restart.

**What is left.** An outage that begins within 10 s of the resumption, or before a stopped node is back, still meets the old news. No node can know better then.
A copy that was kept before this fix names no shard, and is renewed at the tenant's next call.

**Cost.** One read of the home shard for each suspended tenant, every 10 s, from each node that has heard of it. It was not timed. No logged command changes.

**Test.** `HomeOutageIT#aSuspensionThatEndedBeforeAnOutageStopsNoPinThoughTheTenantHasNotCalledThatNodeSince` failed without the timer, waiting for the node to learn of the resumption.
Its first version passed without the fix, most likely since its client could also call the node under test.
