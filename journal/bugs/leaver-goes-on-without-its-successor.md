# A replaced node went on without its successor's commits

**Found by** an independent tester (a model), who saw it once.

**How it showed.** The node of a one-node cluster was being replaced, and the newcomer lost its disk. The cluster went on by itself, and an acknowledged commit was gone.

**Cause.** A change of members counts from when it is written, so the last of two voters commits its partner's removal, and all that follows, alone. The partner may never hear of it.
It then takes itself for one of a pair, which holds every commit, and forms the group again from its own copy.

**Fix.** Both voters first commit a notice of the removal. A replica whose newest log has that notice counts the other voter alone among the possible majorities. If that voter's disk is lost, the group stops until the disk returns or an operator rebuilds.
Counting every voter of every pair so would have needed no notice, but no pair could then have survived a lost disk.

**Cost.** Such a move takes one more entry, and a membership has one more field. A disk that is lost between the notice and the removal needs a rebuild, which then loses nothing.

**Test.** `MembershipTest#aVoterThatMissedItsRemovalDoesNotGoOnWithoutItsSuccessorsDisk`. The tester's script was no longer available.
