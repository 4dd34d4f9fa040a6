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

[docs/internals/replication.md](../../docs/internals/replication.md) has the rule. These details were not obvious:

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
| Count the empty node as heard, and still ask everyone | Chosen then, and [given up later](#safety-wins). |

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

## Safety wins

That price was too high. With two disks struck beside a third that had missed 50 commits, the cluster came up at head 10,
issued id 11 again and brought a dropped table back. The rule had two holes. It counted old disks only when another was
empty, so two disks that were both *proved* old went on. And it spent its allowance of one lost disk on the empty one, and
then trusted the rebooted one, though nothing says that a second loss is less likely after a first.

Now disks that are known to have lost data come on top of the allowance. An empty disk beside a rebooted one stops the
group. With the old arithmetic planted, 66 of 3,600 seeds of the simulation give a wrong answer; with the new, none.

That alone would stop a cluster in an ordinary week: one machine dead, another rebooted. So the survivors record early
that the third is **out**. From then on each commit is on both, and either is a complete witness for the other.

### How to be out

| option | |
|---|---|
| Remove the member | It forgets its votes and log when it learns of that. If it learns before the other survivor does, and the leader's disk is then lost, no witness of the old membership is left. It also reopens every RocksDB after each restart. |
| Keep three voters, and only discount its acknowledgements | It could then stand in for a survivor that dies. But that survivor, back from the dead, would still tell a rolled-back peer that the third is out. The availability is exactly what must be given up. |
| Make it a learner | A promotion counts from when it is written, so recovery must hear every learner. Nothing is gained. |
| A learner with a mark, which only another change can lift | Chosen. Lifting the mark commits on both voters, and only then can a promotion be written. |

MicroRaft knows no demotion, which cost four guards. It would count a demoted member's own vote. It keeps a leader that
only learners answer, which the first 400 seeds found three times. It would send the demotion to the member before it is
committed; that member may be the only one left with some commits, and could then not stand. And a follower's log records a
commit only two entries later, so the leader writes two empty entries after each change.

**Both of a pair in doubt.** We first let two rebooted survivors recover from each other, so that a power cut beside a dead
machine would heal too. A review found the hole: copy both disks while the third is out, let it return and commit, then put
both copies back and start them first. They agree with each other, and the third holds the proof that they are wrong. So
they now wait for it, or for an operator's word for one of them.

### How soon

Torture may reboot a second node 2.5 s after it killed the first, so the wait must be short. Seeds 1 to 3,600, of 12 s of
dense faults or one struck pair each:

| wait after a broken connection | operator's vouches | pairs that had to be rebuilt, of 750 | commits |
|---|---|---|---|
| never | 3,396 | 437 | 188,045 |
| 10 s | 3,396 | 437 | 188,071 |
| **1.5 s** | 3,229 | 445 | 187,338 |
| 0.5 s | 2,981 | 456 | 188,360 |

We expected a clear winner, and there is none: a shorter wait trades stops of one kind for stops of another, and neither
loses anything. We took 1.5 s for a broken connection, which means a dead process. Mere silence gets 10 s, because a
partition that moves from node to node would otherwise always find the group without its third.

### What it costs when a node merely restarts

Each group commits three changes of members, with two empty entries after each. From 1.5 s after the stop until the
promotion, the group cannot do without either survivor, where before the restarted node could have stood in for one as soon
as it was up.

On nine machines that were busy deleting 30,000 tables, we killed a node three times and started it 4 s later. Its `/health`
passed after 7.4, 5.0 and 5.6 s, and every shard was healthy after 15.5, 12.4 and 11.6 s. So the window outlasts the start
by 6 to 8 s. We have no such figure for the old rule, and do not know how much of it is the catching up that both need.

A script that restarts the next node as soon as the last one answers could fall into that window. So a node that is asked
to stop first waits, for a member that is on its way back. We had allowed 5 s, and these runs made it 10.

### A pair that loses a disk

[The simulation](simulation.md) had taught us that two voters cannot outlive one disk. Torture does just that: it cuts a
node off, empties a second, and expects the third to bring the cluster back. But a voter of a pair whose own disk is
proven current holds every commit, and is part of every majority that can still form. So it writes a new membership into its
own log, with the best replica that answers as its partner.

- **Not alone.** One voter would have been simpler, since readmission would do the rest. But its commits would be on one
  disk, and an old copy of that disk would recover from nobody.
- **Two rounds.** One peer may answer a probe, then commit with the doomed voter, which answers the same round already
  wiped. The loss must be known before the round that counts is sent.

An operator's rebuild is the same step without the proof, plus a generation that keeps the old history from being heard.
We first gave every member a new incarnation for that. A replica without rows could then have been named by both histories,
so each message now carries the generation.

### Putting the right disk back

The stoppage's first advice is to put the newest disks back, and the whole-cluster test showed that it did not work. The
start on the wrong disk had moved the mark, so the right one was now proved old. Leaving the mark alone would be unsafe: the
peers may have seen the empty disk and formed a new pair, and the right disk would return proven, and vote without asking.
So a wrong disk now only spoils the mark as a proof, and the right one returns as if rebooted.

### What the simulation found in this

| seeds | stall | fix |
|---|---|---|
| 104, 259 | A leader that only a learner answered never stepped down, so nobody reported the stoppage. | It counts voters itself. |
| 331 | A replica that had recovered, but not yet reached its floor, stayed in doubt for ever beside a lost disk. | Its floor is a witness, if a log that was heard reaches it. |
| 3633, 6441 | Recovery waited for the promotion of a node that still had a voter, which never happens. | Leave that membership out. |
| 36334 | A removal that was planned under one leader reached the next, which removed itself and could not stand again. | A leader refuses. |

None gave a wrong answer. Random seeds are blind to some of the rules, though. With the readmission skipped, with the
demotion sent early, or with the pair's proof left out, 3,600 seeds each still passed. `MemberOutTest` scripts the first and
fails without it, and `RecoveryTest` has the last. The second got [its test](what-the-tests-missed.md#tests-that-could-hide-a-bug) much later.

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

Two disks that are both rolled back and rebooted, beside a third that missed their commits, leave no evidence anywhere.
The mark cannot help if a machine's memory is restored with its disk, or if the disk ran on another machine and an
older copy returns to this one without a reboot.
