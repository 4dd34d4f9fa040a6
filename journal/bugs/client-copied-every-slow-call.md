# The Java client copied every slow call, and did not recover

**Fixed.** A developer (a model) [saw it at 5,000 writes a second](../design/a-dead-node.md#the-client-stops-by-itself), and capped the benchmarks instead. An independent tester (a model) then showed it inside a node.

**How it showed.** A client with thousands of calls open stopped completing any. A node's PostgreSQL sessions call it through that client, so 4,000 sessions within their limits
used all its 20,000 descriptors. When we repeated that, no `SELECT` was answered in 80 s.

**Cause.** Nothing bounded open calls, each of which needs a connection. Every call that took 500 ms was copied onto another, even when its node was answering others, and the loser's connection was closed.
Opening connections made the calls slower still.

**Fix.** [The design](../design/bounded-client.md) bounds calls and copies, and lets losers finish. A node sends itself no copy. The benchmarks' cap and the manual's advice are gone.

**The same mistake elsewhere.** Any cleared suspicion began a slow start, which overrode the known leader, so one lost connection turned commits into forwarded ones.
Now only a node that was shown to be away, by a failed connect or probe or by its own word, loses its tables' calls while it warms up.

**Cost.** A call beyond the bound waits in the client. A call that is slow at a node which answers others may get no copy.

**Tests.** `CrowdedClientTest`.
