# A stopping node answered reads of the bucket with 500

**Found by** `torture --all --backups` with seed 4200.

**How it showed.** As a node stopped, it logged 103 internal errors for S3 reads.

**Cause.** The bucket's client had been closed. Since its calls have had a time limit, a closed one throws `RejectedExecutionException`, which was not expected.

**Fix.** That is an outage too, so the reader gets 503 and tries another node.

**Cost.** None.

**Test.** `BucketFaultsTest#aRequestThatComesWhileItsNodeStopsIsRefusedForNow`.
