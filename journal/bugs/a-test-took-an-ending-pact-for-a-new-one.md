# A test took an ending pact for a new one

**How it showed.** In one whole run of CI, `AbsenceTest#evenIfThatDiskHadJustBegunToKeepTheLaggardOut` rebooted all three store nodes, and none came back within a minute.

**How we found the cause.** A copy of the case printed each disk's pacts before the reboot. Ten JVMs ran it on crowded cores, and half of them were paused at random for up to 0.6 s.
It stuck in 4 of 584 tries. In all four, node c's last report from before the case's faults held a half that was ending.

**Cause.** The test keeps a silent node out after 200 ms, so a stall while its cluster is founded can make a pact that then ends. The test waited for any half of c's that had seen its partner's, and that leftover passed.
So it rebooted the nodes before they had kept the empty disk out. The store then waits for an operator, as the manual says. The product was right.

**Fix.** The test waits for a half that is in force. It then stuck in none of 863 tries, of which two had such a leftover. An independent reviewer (a model) found it as strict as before.
It noted that a leftover which is still in force would pass too. We saw none.
