# A copy of the directories deleted the live cluster's files from the bucket

**Found by** an independent tester (a model).

**How it showed.** A copy that ran beside the original, as the runbook allowed, swept away the eight files that the original had moved since. A drop in the copy would have deleted shared files too.

**Cause.** The cluster's id alone named its place in the bucket, and a copy has the same id.

**Fix.** Each holder keeps a mark in the bucket with its directory's identity and a rising count, and `BucketClient` changes nothing unless the marks fit. The identity alone would miss a copy of the blocks, and the count alone a copy that starts before the original. One mark for the whole cluster would need conditional writes, which not every server has. A disk of 0.4.0 has no recorded identity, so it counts as a copy if its files were born after the last times that it records.

The first version let a copy of the blocks become the owner if it started before the original. A directory now also counts as a copy once both its secret and its address have changed, as the runbook requires of a trial copy.

**What remains.** A copy of the blocks that keeps the secret or the addresses, and starts before the original has raised its marks, cannot be told from an original that has been moved.

**What it costs.** Each holder makes two small requests every ten seconds, and two more for a round of moves. That was not timed. A cluster whose directories were all copied or lost moves and deletes nothing until an operator sets `store.bucket.take-over`. The disk's state and the reports gain fields.

**Test.** `BucketOwnershipTest`.
