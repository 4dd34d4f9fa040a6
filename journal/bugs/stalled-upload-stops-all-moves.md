# One stalled upload stopped all of a node's moves

**Found by** an independent tester (a model).

**How it showed.** The bucket stopped reading one upload, and no later file of that node's groups had moved after 200 s.

**Cause.** A socket's timeout does not bound a write, and each round of moves waited for every upload of the round before.

**Fix.** Each attempt has a limit of a minute, plus a second for each 128 KiB that it sends. A round passes over the moves that are under way.

**What it costs.** An upload that is slower than that fails.

**Test.** `BucketTest#anUploadThatHangsHoldsUpNoOther`. No test waits for the limit itself.
