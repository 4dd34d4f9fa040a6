# Two live nodes of three can wait for the third (open)

**Found by** a review of the manual (by a model). In each case the group stops, says which node it needs, and loses nothing. [coming-back.md](../design/coming-back.md) has the design.

**A reboot within 1.5 to 10 s of a death has no safe fix.** A dies, and B reboots before B and C have recorded that A is out. B cannot prove that its disk is no old copy. If it is one, A and B may have
acknowledged a commit that C missed, and B and C see the same either way. Serving would lose that commit. `ComingBackTest#aRebootedNodeWaitsForADeadPeerEvenAfterAnotherCrashUntilAnOperatorVouches` shows the stop.

**A death just after another node's return could be survived.** C is out, so A and B are the only voters. A dies before C is readmitted. B has every commit, and if its disk is proven current it could pair with
C, as it does when A comes back empty. That step has only been worked out and simulated for a partner that is known to have lost its disk. A silent one may return with its log and votes, and we did
not try to extend it. `TwoStruckTest#twoNodesGoOnThoughTheThirdDiedBeforeOneOfThemWasReadmitted` is expected to fail.

**An upgrade waits for every voter,** because two majorities could otherwise keep different rows ([upgrade-replay.md](../design/upgrade-replay.md)). A vote on the choice would cure it, and we did not build one.
`UpgradeTest#theOthersWaitForAVoterAndSayWhich` shows the stop, and `#aRebuildGoesOnWithoutAVoterWhichThenCopiesTheRows` the way out.

`GoneMachineIT` once took 15.8 s to heal, against its limit of 15. [A later case](torture-starves-a-timed-recovery.md) was a start on starved cores.

## Why the survivor may not pair with the returning node

We worked the second case through on paper, and built nothing. Suppose that B may pair with C while A is silent, and compare two histories.

1. A is cut off. B and C pair and commit. C dies, and B reboots on a disk from before that.
2. C is dead throughout. A is cut off for a while, and B reboots on its own disk.

A and B see the same in both. Serving loses commits in the first, so they would have to wait for C in the second too. But going on in the second is the reason for putting C out, and it lasts as long as C is dead, where the case to be cured lasts seconds.
