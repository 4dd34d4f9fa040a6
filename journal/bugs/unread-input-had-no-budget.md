# What connections had sent ahead was in no budget

**Found by** [an audit of queues and caches](../design/queues-and-caches.md) (by a model).

**How it showed.** One tenant sent a long request behind a waiting one, on each of 4,000 connections. A node with a heap of 384 MiB ran out of direct memory, which all its sockets need, and stopped answering its operator.
The first attempts sent both requests at once and showed nothing, since two heads in one read pause a connection.

**Cause.** Each connection could hold 256 KiB that no handler had read yet, and a port takes 20,480 connections. Requests are charged only once they are read.

**Fix.** What a connection holds beyond 16 KiB counts against an eighth of the heap for its port. While that is full, a connection that adds to it is closed.
Pausing it would not do: each has by then read up to 64 KiB.

**Cost.** The budget is not by tenant, since most of these bytes have no known sender yet. So during such a flood, others' large uploads can be cut off too, and must be sent again.

**Test.** `SmallHeapIT#whatIsSentAheadOnThousandsOfConnectionsLeavesMemoryForOthers` failed before the fix.
