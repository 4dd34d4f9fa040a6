# Waiting for queries filled the heap

**Fixed.** An independent tester (a model) found it.

**How it showed.** Three tenants each had a statement of 250 KB, and 4,500 connections that waited for it. The node's heap stayed full, there were up to 1,300 elections, and another tenant's posts were refused.

**Cause.** Each waiter kept its own copy of the query's record, which no budget counted, and read it again five times a second. Each of those rounds also hung another future on the one for the query's end, for as long as anyone waited.

**Fix.** All the requests on a node that ask after one query share their reads, and each takes only the answer of a read that began after it had asked. From level 7, a poll leaves the statement out.
A waiting `GET` lets go of a statement of over 4 KiB, and reads it again for its reply. It also stops waiting once its client has left.

Sharing one copy of each statement would have passed the tester's script, but not 16,000 waiters for as many queries.

**The same mistake elsewhere.** Each queued query was asked after five times a second however long the queue, so 4,000 of them made 20,000 reads a second. One that has been queued for over two seconds is now asked after at a tenth of its age, and at least every two seconds.

**Result.** In the tester's script, on a crowded machine, the heap held 592 MB after a collection. There was no election, and no post was refused.

**Cost.** A query that was long queued, and then runs on another node, is seen to end up to a tenth later. One more read when a wait for a long statement ends before the query does. A request can wait for one read that was under way when it came.

**Tests.** `QueryWatchTest`, `QueryWaitersTest`, and `QueryRoutesTest#aRequestThatWaitsForAQueryKeepsNoLongStatementYetShowsIt`.
