# Coming back with the wrong disk

## The problem

Raft assumes that a replica never forgets. In an earlier throwaway test, C was down while A and B committed; A died; B
returned with an empty or old disk; C returned. B and C elected a leader, and 500 of 600 acknowledged writes vanished,
in SOFAJRaft (empty disk) and in Ratis (old disk). Nothing on a disk can show that it is a copy.

## Options

| option | why not, or why |
|---|---|
| Trust the disk | The loss above. |
| Always rejoin as a new member | It needs a live majority, so a cluster could never restart. |
| Always ask the peers first | Safe, but one dead node and one crashed process stop a group. |
| Ask the peers, unless a mark in the machine's memory proves the disk current | Chosen. Only a reboot pays. |

[docs/replication.md](../docs/replication.md) has the rule. These details were not obvious:

- **The doubt is written to the log before the mark moves.** Otherwise a second crash would find a matching mark on the
  old disk.
- **The mark names the run as well as the position.** A copy that was started and written to separately can be longer
  than the mark and still lack records.
- **Peers answer a probe only after a sync.** A floor taken from an entry that a crash then erased could never be met.
- **Hearing 3 of the other 4 is not quite enough.** The silent one may hold a vote or acknowledgement from before the
  restart, and complete its majority after the others have answered. So a second round first moves them one term up. One
  is enough only because every candidacy follows a pre-vote. We found this by reasoning; no test reproduces the race.
- **Only one node founds a group.** Two founders could each list a different incarnation of a third node.

## An empty disk beside a rebooted one

The first rule counted only the very incarnation that the membership named. So when one disk was emptied and another
machine rebooted before the first had rejoined, the rebooted replica waited for a voter that could never answer.
[Torture](torture.md) found it.

| option | |
|---|---|
| Leave it to an operator | One lost disk and an ordinary reboot would stop every shard that they share. |
| Trust a rebooted disk when another is known to be lost | Safe under the same assumption, but it ignores what the third replica knows. |
| Count the empty node as heard, and still ask everyone | Chosen. |

The rule now states its assumption: at most a minority of the disks have lost data. Of the voters that answered, at most that
many can have forgotten anything, whether they are empty or only in doubt. Those and the silent ones together must be
fewer than a majority. The sequence at the top still loses nothing, because there A is silent.

The price is one case that used to stop and now goes on: an empty disk, a second one rolled back, and a third that missed
their commits. That is a lost majority, and after a reboot nothing tells it from the case that must recover. Where there
is evidence the group still stops: a mark that shows the disk to be old, or a commit index that no voter's log reaches.

Working this through showed two more faults in the first rule.

- **A floor could be out of reach.** A replica that had heard of an uncommitted entry refused every vote once the one disk
  that held it was lost. It now asks again while it has no leader, and lowers the floor, but never past a commit.
- **Two old disks of five could lose commits.** Each counted the other among the three that it heard, while the only
  other holder was down. A peer that is in doubt is no longer a witness.

## What we got wrong

- We first required a quorum of both the last committed membership and the newest one. A test replaced a dead node and
  then cut all power. No follower had recorded that the removal was committed, so all waited for the dead node for ever.
  Every majority of the older membership now needs only one witness, which three of four can give.
- For the same reason, promoting a replacement before removing the dead member was the wrong order: among four voters
  recovery needs everyone. We made a silent member go first, and [the simulation](simulation.md) later showed that to be
  wrong too.
- A leader called a follower caught up if it had answered in the last half second. Random faults under load wiped a
  node, saw a healthy group, and struck a second node; 4 of 6 seeds stalled. An operator's script would have done the
  same. Health now counts only answers that arrive after the question.

## Do the tests notice?

We planted each of these bugs once, and the test named failed.

| planted bug | test |
|---|---|
| no recovery after a restart | `aLostDiskCannotElectAReplicaThatMissedCommands`, with an old disk |
| votes ignore the floor | `aRecoveredReplicaBacksNoLogBelowWhatItHeard` |
| a follower acknowledges, or a leader counts itself, before the sync | `nothingIsAcknowledgedUntilAMajorityHasSynced` |
| reads skip the majority check | `aPausedLeaderServesNoStaleRead` |
| the log is not held during a copy | `aLongOutageIsMadeUpByOneCopyEvenIfTheLeaderChanges` |

## What remains

The mark cannot help if a machine's memory is restored with its disk, or if the disk ran on another machine and an
older copy returns to this one without a reboot.
