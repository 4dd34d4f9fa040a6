# Adding a node did not cure full disks

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Three nodes were below `store.reserved-bytes`. The operator added a fourth, as the runbook says. It was given nothing, and uploads went on failing.

**Cause.** Evening out waited until every node was fit, and a full node is not.

**Fix.** A heartbeat says whether its node is full, and evening out does not wait for such a node. Of a group's members a full one leaves first, since a move ends only when those that stay have every object.

**Cost.** One more field in a heartbeat. Nodes are still taken to be of equal size, so a full node sheds only what is above an even share.

**Test.** `PlannerTest#anAddedNodeRelievesEachFullOne`.

## Moves that waited for a full node

**Found by** a reader (a model), and confirmed in the planner's test. We did not run it on real nodes.

**Cause.** Of several full members the most loaded one left. The node that filled first has missed what the others took meanwhile, and has no room to catch up. A move in which it stayed could not end, and held one of the newcomer's 64 places.

**Fix.** The member that has been unfit for longest leaves first. The others leave once it is down to an even share, by when it should have room to catch up.

**Limit.** A newly elected planner knows only what its own node has seen, so nodes that were full before that node started count as equal.

**Tests.** `PlannerTest#theNodeThatFilledFirstIsRelievedFirst` failed without the fix. The first fix had made every unfit node in that class a full one too, and two tests now cover a node that is only unfit.

**The second limit.** The same tester saw `nodes add` refused once all nodes were below `replication.reserved-bytes`. There the runbook was wrong. Adding a node is a command, and so is each step of a move,
and the reserve is what keeps reads and elections going. So the code is unchanged, and the runbook now says to free space or lower that setting first.
