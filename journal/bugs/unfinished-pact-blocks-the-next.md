# An unfinished pact keeps two nodes from making the next (open)

**Found by** torture with seed 4200.

**How it showed.** Node2's disk was emptied while node3 lagged. Node1 was powered off some seconds after it had come back, and the store then asked for a vouch.

**Cause.** The logs show that node1 and node3 made no quorum, and that no pact had been settled. We infer that node1 had begun a pact with node2 to keep node3 out. Such a half ends only once its partner is current again, and three nodes have one pact at a time. So node1 and node3 could not record that node2 was out, and after its reboot nothing showed that node1's disk was no old copy.

**Why it is open.** No fix was tried. Node1 would have to drop its half when it sees that its partner has lost its disk. But that partner may be recovering from node1 alone on the strength of the half, or may get its old disk back with a settled one. A mistake there loses writes, while this bug only stops the store.

**Test.** `AbsenceTest#evenIfThatDiskHadJustBegunToKeepTheLaggardOut` is expected to fail. It shows that the two make no quorum, and leaves out the reboot.
