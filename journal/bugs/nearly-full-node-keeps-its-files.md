# A nearly full node was relieved of only a third of its files

**Found by** an independent tester (a model).

**How it showed.** One of three nodes was nearly full, and kept over half of its young files beside a working bucket.

**Cause.** A mover looked only at its own disk, but moves for all three holders of its groups.

**Fix.** Partners report that they are nearly full, and a file is due at once if any of its holders is.

**What it costs.** One field in the reports.

**Test.** `BucketTest#oneNearlyFullNodeHasItsPartnersMoveYoungObjects`.
