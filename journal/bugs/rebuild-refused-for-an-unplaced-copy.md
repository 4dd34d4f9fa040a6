# A rebuild was always refused if the best copy was on a node that the map had dropped

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** After [copies of different moments](rolling-backup-lacks-shards.md) were brought back, `rebuild --confirm` had not ended after four minutes. Each attempt got 500 with "root has changed; ask for the plan again", and the root and three shards were not rebuilt.

**Cause.** The plan asked only the nodes that the map gives the group. A replica also asks every member that it or its peers list. A node that the newest map had dropped still held a later copy. The plan therefore chose a source that knew of a better one, and that source rightly refused, every time.
Our first guess was the check for a majority of the group's nodes, which was not involved.

**Fix.** While a group has no leader, the plan follows the members that the answers name, as the replicas do. It then names the best copy, the group goes on from that node, and the controller moves it to its place. No check was loosened.
A source that knows of a better copy now says where it is.

**Cost.** A plan for a group with no leader can take further rounds of probes, of up to 2 s each.

**Left as it was.** The client repeats a rebuild that gets 500 for about 20 minutes before it prints the cause. A copy on a node that neither the map nor any answer names is not found.

**Test.** `TwoStruckTest#aRebuildGoesOnFromABetterCopyOnANodeThatTheGroupHasLeft`, which failed with the tester's message before the fix.
On a rerun of the tester's script, 41 of 42 parts were rebuilt at the first request and the last at the second. We did not trace why that one was refused once, for a better copy.
