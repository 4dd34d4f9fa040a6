# An unfinished pact kept two nodes from making the next

**Found by** torture with seed 4200.

**How it showed.** Node2's disk was emptied while node3 lagged. Node1 was powered off some seconds after it had come back, and the store then asked for a vouch.

**Cause.** The logs show that node1 and node3 made no quorum, and that no pact had been settled. We infer that node1 had begun a pact with node2 to keep node3 out. Such a half ends only once its partner is current again, and three nodes had one pact at a time. So node1 and node3 could not record that node2 was out, and after its reboot nothing showed that node1's disk was no old copy.

**A fix that we rejected.** Node1 could drop its half on seeing the empty disk, and serve with node3 at once. But a disk that was merely unmounted comes back current, perhaps with a settled half. That half would claim every decision, and lack those made meanwhile.

**Fix.** The half stays, and the two begin a second pact beside it, which is enough for either or both to reboot. A half only ever forbids quorums, so having two allows nothing new.
The node with both keeps them through a reboot. No partner's half is settled beside it, or it could recover from that partner alone and forget the other half.

**Cost.** The group still waits until the empty disk has copied the rows, but needs no operator. If the former absentee now dies in that time, the group waits for it or for a vouch, as after any pact. A reboot in the few roll calls before the second pact still needs a vouch.

**Tests.** `AbsenceTest#evenIfThatDiskHadJustBegunToKeepTheLaggardOut` failed before the fix, as no second pact began. It used to ask for a quorum beside the empty disk, which is the rejected fix, and now reboots the nodes as torture did.
`#thatDiskMayComeBackWithASettledHalfSoNothingIsDecidedWithoutIt` checks that there is no such quorum, even after the reboot.
