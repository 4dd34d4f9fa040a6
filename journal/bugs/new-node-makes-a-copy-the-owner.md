# A new node made a trial copy the bucket's owner

**Found by** an independent tester (a model).

**How it showed.** A copy of a 0.4.0 cluster gained a node, which was the first to be given a bucket. The copy became the owner with no code. When the original later used that bucket, the copy's sweep deleted its files.

**Cause.** A node with no bucket reported that its disk spoke neither for nor against the cluster, even if it could be a copy.

**Fix.** It now reports what it would with an unused bucket. A copy whose disks have all been replaced still has no trace of being one.

**Cost.** A cluster with one moved directory needs a takeover for its first bucket, in whatever order its nodes restart.

**Test.** `BucketOwnershipTest#aCopyOfRelease040OwnsNotEvenAnUnusedPlace` now has such a node, and failed before the fix.

**What another tester then found.** A copy of one node grew to three, and the two new nodes started first with the bucket. They were a quorum, and so became owners.
A first owner must now have heard every partner. So a cluster that first gets a bucket while a node is down moves nothing until that node is back or removed. `BucketOwnershipTest#norWhileItsOnlyCopiedNodeIsDown` checks it.
