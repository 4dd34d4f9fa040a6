# Tests that failed now and then

**Found by** a developer (a model), in a run of all tests on a machine at a load of 140 to 180. None was a fault of a node.

## Damage that hit nothing

**How it showed.** `UpgradeTest#chosenRowsThatGoBadBeforeTheirFirstCopyStopTheGroupUntilARebuild` waited a minute for a stoppage that never came.

**Cause.** The test damages a follower's files of over 100 KB. It stopped that follower just after the leader had answered, when it might have applied none of the
commands. Its files were then all small, nothing was damaged, and the group rightly went on. Of 160 runs on six cores, the two that failed were the two with no large file.

**Wrong guesses.** That the others had copied the damaged rows before the check reached them, and that RocksDB's compaction at the opening had met the damage first.

**Fix.** The set-up waits until the follower has applied every command. `DamagedCopyTest` had the same gap, and now waits too. No check or limit changed.

## A scrape between two gauges

**How it showed.** `ExpiryBacklogIT` read that 1 snapshot of 2 million was left, just after it had shortened the retention, at a pace that needs 400 s.

**Cause.** The figure is the sum of the retained and the expired snapshots. A scrape reads one gauge after the other, and a new survey can arrive between them: it then
sees none expired and one retained. This is from reading the code; the race was seen once, and not repeated.

**Fix.** That wait passes over a reading of 1. If expiry really ended so soon, the wait would time out, so the test is as strict.

## An attempt that was counted as an act

**How it showed.** `AccessCommandsIT` found five entries in the operator's log where it expected four. The tenant's creation was there twice.

**Cause.** That log records each attempt, as the manual says, and the client sent a second one beside a first that took half a second.

**Fix.** The test now names the four acts in their order, and allows repeats. A second developer (a model) checked these changes by reading. This one no longer
notices an act that is logged twice; `KeyringRoutesTest#theLogsSayWhoDidWhat` still does, but not for suspending and resuming.

## A benchmark out of descriptors

`BenchIT#theEnvironmentNamesTheClusterAndOverloadLeavesDescriptorsToReportWith` failed once in the same run. Under the test's low limit, the benchmark's final check
got "Too many open files".

**Cause.** The generator shared half of its free descriptors among the nodes whose addresses it was given, which was one. Uploads go to every node that the credentials name, which was three. So it filled four
ports' shares where it had planned for two: we counted 577 descriptors under the limit of 600, with 306 connections to S3 ports.

**Fix.** It asks the cluster how many nodes it has. The test now also requires that fewer than 540 are ever seen open.
