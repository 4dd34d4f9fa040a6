# Adding a node did not cure full disks

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Three nodes were below `store.reserved-bytes`. The operator added a fourth, as the runbook says. It was given nothing, and uploads went on failing.

**Cause.** Evening out waited until every node was fit, and a full node is not.

**Fix.** A heartbeat says whether its node is full, and evening out does not wait for such a node. Of a group's members a full one leaves first, since a move ends only when those that stay have every object.

**Cost.** One more field in a heartbeat. Nodes are still taken to be of equal size, so a full node sheds only what is above an even share.

**Test.** `PlannerTest#anAddedNodeRelievesEachFullOne`.
