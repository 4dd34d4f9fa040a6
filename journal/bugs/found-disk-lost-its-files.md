# A disk that was put back after a rebuild lost the files that only it had

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Two of three disks went away, one node was started empty, and the operator rebuilt. Later that node's own disk turned up and was put back. Its last copies were deleted.
They were also lost when the rebuilt nodes changed disks again before an absent node returned.

**Cause.** An old disk drops a row that no partner has if their cursors have passed it, and those had moved on while the node ran on the empty disk. In the second case, a recovering disk did not inherit the ballot
up to which its witnesses are unsure, so repair took the writes for abandoned.

**Fix.** Every disk takes that ballot, and the partners that are awaited, from its partners. I first had only a recovering disk do so, and the second test still failed: a partner that
was current during the rebuild had never had it. If a recovering disk had missed the ballot, it keeps its writes from before it, and votes for them again so that they show in its feed.

**Cost.** Such a disk cannot tell a lost write from a deleted one, so it also brings back earlier objects that were deleted while it was away. No table lists them. The orphan sweep deletes those of living tables, and those
of dropped tables stay. We took that leak over the loss.

**Tests.** `LastCopyTest#aDiskThatTurnsUpAfterARebuildBringsBackWhatOnlyItHas` and `#soDoesOneThatFindsARebuiltNodeOnYetAnotherDisk`.
