# An upload was confirmed and stored nowhere if the bucket had lost the earlier copy

**Found by** an independent tester (a model).

**How it showed.** A writer sent two files again, one lost and one damaged in the bucket. Both got 200, and neither could be read.

**Cause.** A write that was recorded as in the bucket counted as having enough copies, so the new bytes were thrown away.

**Fix.** Such an upload puts the bytes back on the holders, and they move again under a new claim. Checking the bucket's copy instead would have failed every resend during an outage.

**What it costs.** A resend of a moved file is stored and moved once more.

**Test.** `BucketTest#sendingAnObjectAgainMendsItsCopy`.
