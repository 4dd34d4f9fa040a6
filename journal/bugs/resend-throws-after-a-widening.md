# The Java client could not resend a commit after its partition column was widened

**Found by** an independent tester (a model).

**How it showed.** Sending the same `Commit` again threw `IllegalArgumentException`, so its outcome stayed unknown.

**Cause.** Each send described the files afresh, with the handle's present spec.

**Fix.** A commit keeps the text of its first send.

**Cost.** A sent commit holds that text. Files that were written before a widening, and are first committed after the handle has learnt of it, still throw, and nothing is sent.

**Test.** `JavaClientIT#aCommitCanBeResentAfterItsPartitionColumnWasWidened`, which failed before.
