# Replacing a node of a small cluster never ended

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** On a cluster of one or two, `nodes replace --wait` never returned, and `status` exited with 0 meanwhile.

**Cause.** The planner adds missing copies before it drains, so the newcomer became one more copy, and the leaver had no successor left. `status` looked at neither moves nor nodes that were leaving.

**Fix.** A group with a member that is to go replaces it before it grows. `status` exits with 1 while a node is draining or leaving, or a group is moving. The replacement then ended, but `--wait` exited with 4, since the only node that it knew had left. It now asks the newcomer too.

**Cost.** A script that waits for `status` now also waits for moves.

**Tests.** `UpAndDownIT#theOnlyNodeIsReplacedAndTheCommandOutlivesIt`, `PlannerTest#aNodeOfAClusterWithFewerThanThreeIsReplacedToo` and `StatusReportTest#aNodeThatIsStillLeavingIsNotWell`.
