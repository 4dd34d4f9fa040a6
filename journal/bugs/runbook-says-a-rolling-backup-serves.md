# The runbook said that a backup of one node at a time serves after a reboot

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Three nodes were copied one after another, and brought back after a reboot. The runbook said that the cluster then serves. In both of two restores `up` exited with 1 and a part
was stopped. The message offered `nodes vouch`, for a disk that was never restored, or `rebuild`. After `rebuild --confirm` nothing from before the backup was missing.

**Cause.** The runbook's table was written for copies of one moment. Copies of different moments can show each other to be old, and a part then waits for an operator, which is safe. We did not trace which check stopped it.

**Fix.** The table has a row for this case, which says to rebuild and never to vouch. The product is unchanged.

**Test.** None was added, since only the manual changed. The row rests on the tester's two restores.
