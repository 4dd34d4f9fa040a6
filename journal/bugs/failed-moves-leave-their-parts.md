# Failed moves left their parts in the bucket

**Found by** an independent tester (a model).

**How it showed.** Three failed attempts at a file of 40 MB left 100 MB in MinIO, which no sweep removed.

**Cause.** The mover never aborted an upload. The sweep listed uploads by prefix, which MinIO answers only for a whole key.

**Fix.** The mover aborts an upload that fails. In case it has died, the holders also abort the uploads of each dropped claim that has no copy, by its whole name.

**What it costs.** Up to one listing on each holder for each deleted copy. That was not timed.

**Test.** `BucketTest#aFailedUploadInPartsIsAbortedWithoutASweep`.
