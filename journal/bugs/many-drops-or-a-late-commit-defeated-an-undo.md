# The 1,001st drop kept nothing, and a restore discarded more than it had counted

**Found by** reading the design's own notes.

**How it showed.** A tenant with 1,000 kept drops could not undo the next. `table restore` did not count a commit that landed between its count and the restore.

**Cause.** The bound on kept drops was low, and turned keeping off. Nothing tied the restore to the count.

**Fix.** Every drop keeps its rows, for a shorter time past 100,000. The restore names the head that was counted. See `design/undoing.md`.

**Test.** `NameIdentityTest#aTenantKeepsAllItsDropsAndEachOnlyForAsLongAsAHold`, which replaces the test of the old bound, `#pastAHundredThousandKeptDropsEachLastsForAnHour` and `HistoryRoutesTest#aRestoreThatNamesTheHeadDiscardsNoLaterCommit`.
