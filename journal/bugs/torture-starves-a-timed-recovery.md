# Torture beside a timed recovery failed the build

**Found by** the full build, after `TortureIT` had been put back among the other cluster tests because SQL no longer starves.

**How it showed.** `GoneMachineIT` healed in 16.5 s, against its limit of 15. Its six reboots in that run took 5.2, 5.0, 4.5, 8.1, 9.0 and 16.5 s. In a run without torture beside it they took 3.8 to 4.4 s.

**Cause.** By the logs, the rebooted node took 10 s from its kill to its first connection, and 6 s more to recover. Torture had started a cluster 20 s before, whose processes each took three cores.
So most of the time was a starved JVM's start. That is an inference from one failure, which was not repeated on purpose.

**Fix.** `TortureIT` runs alone again. `GoneMachineIT` keeps its limit, load and neighbours as they were. Torture passed once beside other cluster tests at a load of over 100, so SQL's priority is no longer the reason.

A second reader (a model) ran the test at a load average of 90, and read the logs. Its six reboots healed in 4.0 to 6.0 s. Of each, 2.0 to 4.4 s went by before the node's first connection, and its start ended
2.2 to 3.4 s later. No timeout showed, with the third node dead or silent. On cores that were far more starved, one of torture's nodes took 65 s to start. So the test waits for a process that needs CPU, and can still fail beside a neighbour that takes it all.

**What is left.** A node's start on starved cores is as slow as before. The earlier 15.8 s, beside `DiskPairsIT`, probably had the same cause.

**Cost.** About three minutes of each build.

**Test.** `GoneMachineIT`.

A later failure had [another cause](a-call-waits-on-a-machine-without-power.md), which may have been part of this one.
