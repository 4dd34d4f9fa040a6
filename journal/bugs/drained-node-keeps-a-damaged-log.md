# A drained node kept deleted rows in its damaged log

**Found by** an independent tester (a model), on the core's promises.

**How it showed.** A node's log was damaged and set aside, and the operator drained that node. A row that was deleted afterwards stayed in its `log.damaged` for good.

**Cause.** That directory is kept until all the node's groups have their replicas. A node with no groups never passed that check, which was meant for one that has yet to read its map.

**Fix.** It also passes once the node has retired its groups and none of their directories is left. A group is retired only when its leader confirms that it goes on without the node.

**Cost.** None.

**Test.** `ErasedValuesTest#aLogThatWasSetAsideAlsoGoesOnceEveryGroupHasLeftItsNode`.
