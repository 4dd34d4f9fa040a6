# `rebuild --confirm` hung just after the start

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Run straight after the nodes had started, the command planned only the store and then hung, or said that nothing was stopped.

**Cause.** A replica reports a stoppage after 3 s, and the plan took silence for health. The store's rebuild then tried to tell the stopped shards, failed with an unknown outcome, and was resent with the same plan for 20 minutes.

**Fix.** The plan waits, for about 8 s at most, until each group has a leader or is stopped. A confirmed plan that has the store and lacks a stopped group is refused with 409.

**Cost.** A plan takes those seconds if some group has no copy that answers.

**Test.** `ClusterServiceTest#aPlanThatIsAskedForJustAfterTheStartNamesEveryStoppedGroup`.
