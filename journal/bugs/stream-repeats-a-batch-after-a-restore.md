# A stream wrote a batch twice after a restore

**Found by** an independent tester (a model), with stock Spark.

**How it showed.** Batch 0 landed and its snapshot expired. A restore undid batch 1, and the stream resumed from a checkpoint that did not know whether batch 0 had landed. It wrote batch 0 again.

**Cause.** The shard kept only each writer's last commit. Once that was undone, the writer found none.

**Fix.** A marker that another replaces becomes a row of its own, which is collected like a removed file, when no retained or held snapshot needs it.
A restore finds each writer's marker of that time with one seek, also at a tag or restore point.

**Cost.** Each streaming commit writes two more rows, which go with its parent. That was not timed. Markers that an earlier release replaced are gone, and a table still remembers only 100 writers, for 90 days.

**Test.** `ShownHistoryTest#alsoIfThatCommitHasExpired`, which failed before.
