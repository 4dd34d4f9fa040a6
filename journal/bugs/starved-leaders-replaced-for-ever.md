# Starved nodes replaced their leaders again and again

**Found by** torture on overloaded machines, and left open by [the fix for slow votes](slow-votes-caused-endless-elections.md).

**How it showed.** We stopped each of three real nodes of 0.4.0 for 1.1 to 1.9 s, every 1.5 to 4 s, to stand for starvation. In four periods of 30 s, their groups elected 53, 68, 24 and 92 leaders.

**Cause.** The timeout was the same however often it had proved too short. When all nodes stall, the next leader is no better than the last.

**Fix.** A replica counts the leaders that it has lost to a stall, and not to a broken connection. From the third on, its timeout is three times as long, and from the fourth five times. That also holds for a leader's
patience with its followers. The count ends after 10 s without a stall. A dead leader is replaced as fast as ever, and so are the first three that are paused.

With the same stalls, the groups elected 32, 8, 18 and 18 leaders. Those counts include hand-overs to the preferred leaders.

**Cost.** A leader that hangs for good amid such stalls is replaced after up to 5 s. The writers made 7,589 commits during the stalls, against 8,127 on 0.4.0, since they now wait out most of them.
Each figure is from one run, on a crowded machine.

**Not shown.** We did not repeat the long torture run that ended in [many elections](restores-unanswered-during-a-drain.md), or time a change of members on starved cores.

**Tests.** `StarvedNodesTest#theElectionsDieDown` fails without the fix. `#afterwardsALeaderIsReplacedAsFastAsEver` and `SilentLeaderTest` guard the ordinary failover.

## That fix slowed the failover from one sick node

**Found by** an independent tester (a model), who paused one node five times. It was handed its shards back each time, and the last two failovers took 3.1 and 5.1 s.

**Cause.** The healthy followers counted those losses too, though either would have led well.

**Fix.** A replica is patient only if it has itself stalled in the last 10 s.

**Test.** `StarvedNodesTest#oneNodeThatKeepsStallingIsAlwaysReplacedPromptly`.
In the tester's case every failover now takes 1.2 s or less. The counts of elections above are from before this change.

## A quicker first election made it worse

**Found by** `StarvedNodesTest#theElectionsDieDown`, whose third seed failed after followers began to stand as soon as a leader's time is up. We then ran 100 seeds of each variant, and counted those with two or more late elections.

| variant | seeds that failed |
|---|---|
| before the quicker election | 12 |
| with it, and an extra draw in the simulation that had shifted every seed | 23 |
| a replica that stalls itself does not hurry | 15 |
| the same, with five times the timeout from the third loss | the same 15 |
| the same, with three times from the second loss | 24 |
| it does not hurry, and the extra draw is gone | 11 |

The last failed one seed of `SlowVotersTest`, as did the old election without the extra draw. So we took the quicker election out again (it is commit `c1b26211`) and kept the draw. All scripted tests pass with that, but partly by the luck of their seeds.
**So the test's bound holds for only about nine seeds in ten, and did so before.** The factors are not the cause, and we did not find it.
