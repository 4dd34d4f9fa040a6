# A node that returned after a rebuild deleted the last copies

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Of four store nodes, one lost its disk while another was away, and the operator rebuilt. The second came back intact after more than `cluster.replace-after-seconds`. The files that only it had were gone.

**Cause.** Its placement groups had moved to the others as soon as the store served again. A node deletes what it has of a group that has left it.

**Fix.** A disk that goes on by a rebuild or a vouch records which partners' feeds it has not read since, and its heartbeat names them. No placement group leaves such a node unless an operator drains or removes it,
and a move that had begun is called off. The other way was to have the returning node offer its rows to the new holders. That needs votes from a node outside the group, and could not tell a last copy from a deleted one.

**Cost.** After a rebuild or a vouch, a dead node's objects have two copies until it returns or an operator replaces it.

**Tests.** `PlannerTest#aDeadNodeThatMayHaveLastCopiesKeepsItsObjectsUntilAnOperatorRemovesIt` and `LastCopyTest#aNodeThatReturnsAfterARebuildKeepsWhatOnlyItHasAndDeletesNothing`.
