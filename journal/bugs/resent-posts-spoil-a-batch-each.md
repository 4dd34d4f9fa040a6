# Each resend of a waiting post spoiled a batch

**Found by** `./tallyhouse torture --all --backups --bucket ... --seconds 780 --seed 4104`, on four cores of an overloaded machine.

**How it showed.** Two posts of events to one table, through one node, had no final answer in six minutes. For most of that time the node was down, starting, or starved by a build on the same cores.
But for 100 s it was serving, and four attempts of each post in a row still got no answer within 24 s. No answer was wrong.

**Cause.** A batch takes one copy of each key, and a batch that has a known key does not land: it answers that copy, and the other posts are written again. So every resend that waited in the lane cost a whole batch.
Once batches took longer than the clients' patience, copies came faster than they left, and the lane landed nothing. We found this by reading, and the test shows it. The logs cannot prove that it caused those 100 s.

**Fix.** A copy of a post that is still waiting on the same node shares that post's answer, and never enters the lane.

**Test.** `BatchingTest#copiesOfAWaitingPostCostNoBatchOfTheirOwn`, which counted five commits before the fix and counts two now.
