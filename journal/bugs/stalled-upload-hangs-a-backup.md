# A stalled upload hung a backup

**Found by** an independent tester (a model), in one run with a control.

**How it showed.** After 150 seconds the command still renewed its hold and its lock.

**Cause.** Only `BucketClient` had got [a limit on each attempt](stalled-upload-stops-all-moves.md). `BucketStorage`, which backups, restores, prunes and imports use, had only the socket's timeout, which bounds no write and no answer that trickles. Going through every call to a bucket showed one more such wait: the SDK's limit ends with the headers of a streamed answer, so a node could read a moved file for ever.

**Fix.** Each request of `BucketStorage` has a minute, plus a second for each MiB. It is tried three times, with twice the time on each try. A node's read of a body has the limit of an upload of that size.

One fixed limit would either take long to notice a stall or fail slow links, which used to work. We did not keep the allowance between requests, as the nodes do, since a few stalls would then slow the notice of all later ones.

**Cost.** A server that always stalls fails the command after about eight minutes. Below about 120 KiB/s for each of four uploads, parts are sent more than once, and below 30 KiB/s they fail.

**Tests.** `BucketStorageTest`, and `BucketClientTest#andAReadWhoseBodyDoes`.
