# The split of a busy deduplicating shard did not end

**Found by** an independent tester (a model).

**How it showed.** Under eight writers of 5,000 events a batch, a split had not ended after 270 s. Without `dedupe.key` it took 2 s.

**Cause.** Each event is a row, and a page held about 900 of them. Nothing slowed the writers. And one batch alone was more than a handover may leave to be copied.

**Fix.** Pages hold about five times as many small rows. After a round that has not caught up, the parent lets the moving tables make half as many changes as that round copied, and after a refused handover none. The lag so shrinks whatever the writers do. The limit lapses after 2 s, in case the driver has died.
More pages in flight, as the tester proposed, would only move the rate at which a split fails to end.

**Cost.** Commits to the moving tables wait while they are ahead. A split that keeps up sends no such step. It needs level 7.

**Test.** `ShardSplitTest#writersThatOutrunTheCopyingWaitUntilItHasEnded`.
