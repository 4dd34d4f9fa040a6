# Waiting for queries filled the heap

**Fixed.** An independent tester (a model) found it.

**How it showed.** Three tenants each had a statement of 250 KB, and 4,500 connections that waited for it. The node's heap stayed full, there were up to 1,300 elections, and another tenant's posts were refused.

**Cause.** Each waiter kept its own copy of the query's record, which no budget counted, and read it again five times a second. Each of those rounds also hung another future on the one for the query's end, for as long as anyone waited.

**Fix.** All the requests on a node that ask after one query share their reads, and each takes only the answer of a read that began after it had asked. From level 7, a poll leaves the statement out.
A waiting `GET` lets go of a statement of over 4 KiB, and reads it again for its reply. It also stops waiting once its client has left.

Sharing one copy of each statement would have passed the tester's script, but not 16,000 waiters for as many queries.

**Cost.** One more read when a wait for a long statement ends before the query does. A request can wait for one read that was under way when it came.

**Tests.** `QueryWatchTest`, and `QueryRoutesTest#aRequestThatWaitsForAQueryKeepsNoLongStatementYetShowsIt`.
