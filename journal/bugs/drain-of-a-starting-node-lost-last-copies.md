# Draining a node that was still starting deleted its last copies

**Found by** an independent tester (a model).

**How it showed.** A node had missed a rebuild of the store. It was started and drained at once, its groups moved before its first heartbeat, and it deleted all 40 files that only it had.

**Cause.** Our first fix took any silent node that was not active for one that the operator had given up.

**Fix.** Only a removal gives it up. A drain waits for it.

**Cost.** Such a drain does not end while the node stays away.

**Test.** `PlannerTest#aDeadNodeThatMayHaveLastCopiesKeepsItsObjectsUntilAnOperatorRemovesIt` now drains the node first, and failed before the fix.
