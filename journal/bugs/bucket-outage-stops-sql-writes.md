# Reads that waited for the bucket kept a tenant's writes queued

**Found by** an independent tester (a model).

**How it showed.** With the bucket down and a dozen queries that needed it, an `INSERT` that did not was still queued after 200 s.

**Cause.** Each read kept its slot through ten tries, and then went back to the head of its tenant's queue, twenty times over.

**Fix.** A statement that has computed for under five seconds, and has stored no page, gives its slot up after the first failed try. One that is handed back for a failure goes to the end of the queue. A long statement still waits in its slot, since its rerun could cost hours.

**Cost.** A short query uses its 20 attempts up sooner, so it outlasts a shorter outage, though still at least the five minutes that the manual states. The worker's beat and the query's row each have a new field, which old logs lack, so those replay as before.

**Test.** `BucketTierIT#pinsSqlBackupsCollectionAndCheckReachThem`. Before the fix, its write was still queued after two minutes.

**What a tester then found.** A write that had begun to commit went to the end too, where its key could expire. It now keeps its place, as `QueryLedgerTest#aQueryThatFailedGoesLastUnlessItIsCommitting` checks.

**The first fix was too slow.** Our test had six reads and passed, but the tester's script has 30, and still failed. Statements that want one file take its lock in turn, and each waited out the outage by itself.
A failed download is now remembered for five seconds, in which a cheap statement gives up at once. The test now has 30 reads.

## Reads of different files

An independent tester (a model) then gave each of 90 reads a file of its own, and an `INSERT` took 168 s. Each read kept its slot for the client's whole timeout, since the outage was remembered only for each file.

A node now remembers for 30 seconds that a read has waited for the bucket in vain. A cheap statement's reads say that they are in a hurry, and in that time get one try of 250 ms. The statement gives its slot up after three such refusals, since one node may be alone in its trouble.
Other readers wait as before, because an engine's few resends would otherwise be used up within a short outage.

**Cost.** After an outage, a bucket that takes over 250 ms to answer can delay short statements by 30 s more. A write still waits up to 750 ms of one slot for each read ahead of it.

**Test.** `BucketTierIT` now also has 40 reads of different tables. Before the fix, its write was still queued after two minutes.
