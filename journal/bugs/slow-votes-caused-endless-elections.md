# Slow votes caused election after election

**Found by** torture, [twice](../design/torture.md#seed-6-on-an-overloaded-machine) on overloaded machines, and again while its new loads were tried with about one core for three nodes and the clients.

**How it showed.** Shards had a new leader every few seconds, and commits fell to about one a second. This time we read the terms: they rose by 5 to 10 between two leaders. So most elections were failing.

**Cause.** A candidacy lasted 150 to 300 ms at first, grew with each failure, and started small again once there was a leader. If votes took longer, every election began with a run of failures, in which all three
nodes stood. The winner was mostly not the preferred leader, so `LeaderBalancer` handed the lead back, and that was another such election. With syncs of 500 ms on all three nodes, six hand-overs of six
failed, and each left the group without an answer for 4 to 13 s. [An earlier fix](slow-disk-caused-endless-elections.md) had allowed for a slow candidate, and not for slow voters.

**Fix.** A replica notes how long the votes of its last candidacy took, also if they came too late, and gives its next one twice that much more, up to 4 s.

| also tried | |
|---|---|
| Never shorten the wait again | Hand-overs succeeded from the second or third on. But a healthy cluster would pay for old trouble at each split vote. |
| Add a multiple of the candidate's own sync | They succeeded from the first. But it knows nothing of a slow network or slow voters, and a sync that waited for a full disk would make the wait minutes long. |

**What is left.** Each replica still loses its first election among slow nodes. A leader that is silent for 1 s is still replaced, however starved it is. We have no comparison under equal starvation. With the fix, seed 6 on two shared cores used 1.2 to 1.7 terms for each leader in its first eight minutes. The run that showed the bug, which had less CPU still, used 2 to 4.7.
That run of seed 6 recovered from each of 13 faults in time, and gave no wrong answer. It still failed: no commit of Iceberg's client landed, and one client stopped at [a conflict mark](../design/what-the-tests-missed.md#what-was-added).

**Cost.** A split vote among quick nodes lasts two round trips longer. Not measured.

**Test.** `SlowVotersTest`, whose three seeds failed before the fix.

## The change of members that did not end

Seed 41 had once failed because a removal took over four minutes. `--all --seconds 300 --seed 41` failed in the same way, at a load average of 150 to 215 and before the fix above, this time on a node's arrival. It was slow, and not stuck. The killed node took 65 s to serve again, the
first 64 placement groups 112 s to move, and the next 64 took 21 s. The last 34 had been under way for 10 s when the time ran out. We did not find out why the first wave was slower. The limit stays as it was.
