# One stalled upload stopped all of a node's moves

**Found by** an independent tester (a model).

**How it showed.** The bucket stopped reading one upload, and no later file of that node's groups had moved after 200 s.

**Cause.** A socket's timeout does not bound a write, and each round of moves waited for every upload of the round before.

**Fix.** Each attempt has a limit of a minute, plus a second for each MiB that it sends. That allowance doubles whenever a request runs out of time twice. The first fix gave a second for each 128 KiB, and the stalled file itself then missed the tester's 200 s. A round passes over the moves that are under way.

**What it costs.** On a very slow link the first uploads after a start fail, until the allowance has grown.

**Test.** `BucketTest#anUploadThatHangsHoldsUpNoOther`. `BucketClientTest#anUploadThatTheServerStopsReadingRunsOutOfTime` and `#soDoesARequestWhoseAnswerTrickles` wait for a limit of a second, and both fail with the limits taken out. No test covers the doubling.
