# One post's 413 was kept under the keys of its whole batch

**Found by** a reading of the code (by a model). The tests then showed it.

**How it showed.** A post added a column to a table whose definition was as large as it may be. Every post in its batch got 413, and stayed refused under its key.
A 410 for a definition that expired while a batch was written was kept in the same way.

**Cause.** A batch's failure went to all of its posts, and [such refusals are kept](restore-lands-after-410.md).

**Fix.** A batch that meets such a refusal is halved until one post has met it alone. An expired definition gives 429.

**Cost.** Up to ten more attempts at a batch for each post at fault. Their files are left to the sweep for orphans.

**Tests.** `BatchingTest#aPostThatMakesItsBatchTooLargeFailsNoOther` and `#aDefinitionThatExpiresUnderABatchIsNotFinalForThePost` failed before the fix. The second injects its 410.
