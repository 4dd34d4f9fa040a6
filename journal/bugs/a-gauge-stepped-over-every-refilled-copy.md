# A gauge stepped over every refilled copy

**Fixed.** It was found when a node was [rebuilt under 5,000 writes a second](../design/a-dead-node.md#on-separate-machines).

**How it showed.** The node had 2.5 million copies to fetch. About 20 s after it began, `/metrics` stopped answering within the 3 s that our script allowed. The script kept asking, about every other second.
A thread dump then had the carriers of virtual threads inside RocksDB's `seek` for `store.copies.wanted.age.seconds`. The refill runs on those carriers too. It fetched about 5,000 copies a second meanwhile, and about 9,000 once we had stopped asking, but the host's share changed too.

**Cause.** The gauge looked for the first entry of the queue of wanted copies from time zero. Each refilled copy leaves a tombstone there until RocksDB compacts it away, so the look grew with the work that was done.
A scan also begins again whenever the redo log has begun a new lap meanwhile, and a refill makes laps short.

**Fix.** The index remembers where the last look found the head, and moves that back if an entry is queued at an earlier time. One look runs at a time.

**Result.** In a second rebuild, with 3.1 million copies to fetch, 4 of about 320 looks at the node timed out, where before every one had. We do not know what held up those four.
The refill fetched about 5,000 copies a second there, on other machines and with a partner that lost 3.5 cores to its host. So we have not shown that the fix makes a refill faster.

**Tests.** `QueueHeadTest` checks where each look begins, and that no entry is missed. No test counts RocksDB's steps.

**What is left.** Each pass of the refill, of a move and of the bucket's collector still begins at time zero, on its own thread, and only while some copy is wanted. We left those alone, since a mistake there would skip a copy, and here only misstates an age.
So does the gauge of the bucket's backlog, whose queue has only large objects.
