# `rebuild --confirm` hung just after the start

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Run straight after the nodes had started, the command planned only the store and then hung, or said that nothing was stopped.

**Cause.** A replica reports a stoppage after 3 s, and the plan took silence for health. The store's rebuild then tried to tell the stopped shards, failed with an unknown outcome, and was resent with the same plan for 20 minutes.

**Fix.** The plan waits, for about 8 s at most, until each group has a leader or is stopped. A confirmed plan that has the store and lacks a stopped group is refused with 409.

**Cost.** A plan takes those seconds if some group has no copy that answers.

**Test.** `ClusterServiceTest#aPlanThatIsAskedForJustAfterTheStartNamesEveryStoppedGroup`.

## It also said "Rebuilt." of parts that it had not rebuilt

**Found by** a reviewer (a model), who asked why a test had been made to wait for a plan.

**How it showed.** If a part's nodes stopped or restarted between the plan and the order, the command printed "Rebuilt." and exited 0, though the part was still down. A misspelt part sent to the API was ignored too.

**Cause.** The same mistake, one step later: a part without a plan was taken to be healthy. The command did not read the answer either.

**Fix.** A confirmed part that has no plan must have a leader, or for the store a current majority of every group. Otherwise the answer is 409. The command names what it rebuilt and what was serving already.
Reading for more of the kind found two narrow races. The accepted time was checked against the plan and not against the copy that the order went to, so it now travels with the order.
And a shard that resumed by itself after the plan was not told that the store had been rebuilt, so the store now goes after the shards.

**Test.** `ClusterServiceTest#aConfirmedPartThatHasLostItsPlanAndDoesNotServeFailsTheRebuild`, and `AbsenceTest#aDiskThatIsKnownToBeOldStaysSoThroughRebootsUntilARebuild` for the store.
