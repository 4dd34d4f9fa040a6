# The store did not recover in an hour of torture

**Found by** `./tallyhouse torture --all --seconds 3600 --seed 107` on `9c81a13a`, at a load average of 70 to 200.

**How it showed.** Commits stopped at a `POWER_OFF_ALL` at 3,395 s, and never resumed. Writes got 429, and all three store nodes said that they were "catching up after a restart".
The verdict had 75 breaches of "the cluster recovers, and its audit is clean". Its two breaches on credentials are [another bug](restart-forgets-a-refused-key.md).

**Cause.** The fault before had emptied node2's disk while node1 lagged. When node3 came back, it and node1 began a [pact](../design/store-coming-back.md#recording-that-a-node-is-out) to keep node2 out.
Node3 settled its half within two seconds. Node1 had yet to copy all that it had missed when the power went, about three seconds later.
A rebooted node beside a lost disk went on only if its partner's half was settled, so node3 waited for an operator, and the other two waited for node3. The log did say so, and offered `vouch`.
The time in which a reboot stopped the store thus grew with the laggard's backlog, though the two disks had every write between them.

**A fix that we rejected.** Accepting any two halves loses writes. One disk may be an old copy with a half of an earlier pact, and lack what it has since decided with the node that is now empty.

**Fix.** Before it copies anything, a node syncs into its half which half of its partner's it has seen. If either half names the other, both disks are from after the start of the same pact.
Each then has its own earlier votes, and every later decision is on both, so one of them may even be an old copy. Beside a lost disk, such a pair recover from each other.

**Cost.** One more small sync for each half, and one more field in the disk's state. A reboot in the few roll calls before that sync still needs `vouch`, as does a pair that stopped before it had this fix.
So does a reboot before the pact is settled if the third node is silent, and not known to be lost.

**Tests.** All five cases of `AbsenceTest#besideAnEmptyDiskTheOthersMayRebootWhileALaggardIsStillCopying` failed before the fix, two of them with the run's very message.
`#anOldDisksHalfOfAnEarlierPactDoesNotPassForOneOfThePresent` fails with the rejected fix. The halves' stages in the run were read from its logs, and not from its disks.

Nine minutes of `torture --seed 107 --faults empty_disk_beside_laggard,power_off_all --with revocation`, at a load near 100, then struck ten faults and kept every promise.
That run was light, with 2,022 commits, and was not tried without the fix. The whole hour had not been repeated when this was written.

The same hour of torture, with this fix, recovered from every fault and had no breach on credentials. It found [one other bug](post-fails-in-a-stopping-node.md).
