# A large partitioned write ended with "the statement was stopped"

**Not fixed, and its cause is unknown.** The test is unchanged.

**Found by** `NamesAndNestedTypesIT#aPartitionedWriteCanBeTenTimesTheDisk` with `n % 7`, once, after 61 s, on a machine that lost about 40% of its CPU to its host. The same case passed when it was run again to look for a regression, which proves no cure.

**What is known.** That message comes from a thread that was interrupted, in `Sandbox.await` or `ParallelSteps`. The test's other case passed after 70 s in the same run, so a limit of one minute on the test is not the reason.

**Left to try.** Starve the test, and log who interrupts. If one of the parallel steps failed and stopped the others, its error should be the one that is reported.
