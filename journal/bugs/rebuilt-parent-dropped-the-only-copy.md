# A rebuilt parent deleted tables that its child no longer had

**Found by** an independent tester (a model).

**How it showed.** A split ended while one node was down, and the other two then lost their disks. The parent was rebuilt from a copy that had every row, and the child from nothing. In our run 8 of 12 tables were gone, and `check` was clean.

**Cause.** A worker's map still said that the split was done. On that word alone the parent discarded the rows, and the child gave up waiting for them.

**Fix.** The map's stage now proves nothing to a rebuilt shard. The parent asks each child that it has forgotten. If one does not serve, the parent keeps its rows and the map's split goes back to its first stage, from which the usual driver fills the child.
The child gives up only after the parent's own share has shown that the rows are gone. Reading the code showed a second way to the same loss: learning of a later split ended the parent's hold on the copy for an earlier one. From level 7 it does not.

**Cost.** A parent that has forgotten a finished split serves nothing until that child answers.

**Tests.** The four cases of `ShardSplitTest#aRebuiltParentThatHasTheOnlyRowsOfAFinishedSplitKeepsThem` failed before, and so did `#norDoesItDropThemForALaterSplitThatItHadForgotten`.
