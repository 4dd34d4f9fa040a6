# A drain deleted the last copies that a node had just brought back

**Found by** an independent tester (a model), in three runs of three.

**How it showed.** The store was rebuilt without a node, which then returned with the only copies of some objects. It was drained before `status` passed, and the objects were gone.

**Cause.** A newcomer copies from the holders that stay. The planner therefore keeps a group on a node that the others have not read since a rebuild, but it took any drain as the operator's word that the node was lost.

**Fix.** A drain gives such a node up only once it is dead or has been silent for a minute. Otherwise its groups stay, and moves that have begun are called off, until its partners have read its feed.

**Cost.** The drain of such a node waits for that. If the node answers but can never catch up, the operator has to stop it.

**Test.** `PlannerTest#andOneThatIsBackKeepsThemUntilTheyAreCopied`. The tester's script was no longer available, so the fix was not tried on real nodes.
