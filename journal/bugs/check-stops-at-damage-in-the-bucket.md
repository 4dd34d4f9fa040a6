# One flipped bit in the bucket stopped `check`

**Found by** an independent tester (a model).

**How it showed.** `check` exited with 4, named no file, and audited nothing after the damaged one.

**Cause.** The store called a copy in the bucket intact if it had the right size, so the audit took its failed read for an outage.

**Fix.** A node remembers where its reads have met damage. Asked whether that copy is intact, it reads that range again. So a copy that has been mended counts as intact at once.

**What it costs.** Memory for up to 10,000 ranges on each node. `check` still reads only the footers of files.

**Test.** `BucketTest#damageAndLossInTheBucketAreReported`.
