# A split postponed sweeps in a restored cluster

**Found by** an independent tester (a model).

**How it showed.** With a grace of 60 s, the uncommitted uploads of moved tables lasted 121 s.

**Cause.** Sweeps wait for one grace time after a rebuild. The child took over its parent's floor of ids, but dated it at the handover.

**Fix.** From level 7, the handover carries the parent's date. It costs a few bytes.

**Test.** `ShardSplitTest#aChildKnowsWhenItsParentWasLastRebuilt`.
