# A move to a full or failing disk was never called off

**Found by** a review of the code (by a model), and confirmed in the planner's test.

**How it showed.** A node was drained, and one of the nodes that were taking its placement groups filled up. Those groups stayed on their way to it, though another node had room.

**Cause.** Only silence ended a move, and a full node answers.

**Fix.** A move is also called off once its newcomer has not been fit for a minute. The planner then picks among the nodes that are.

**Cost.** A newcomer that takes over a minute to catch up after a restart loses what it had copied. A disk that the move itself fills may be picked again once it has dropped those copies.

**Test.** `PlannerTest#objectsOnTheirWayToANodeThatStaysFullGoToAnother`.
