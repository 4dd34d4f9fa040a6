# The deterministic simulation

## The problem

[Torture](torture.md) strikes about 20 faults in five minutes. It cannot lose an unsynced write, a failure does not
replay, and it waits for calm before each lost disk. Recovery and changes of members have windows of a few milliseconds,
which only reasoning had covered. [docs/internals/simulation.md](../../docs/internals/simulation.md) says what a run does.

## Where to cut

| part | options | chosen |
|---|---|---|
| files | an interface of our own; a `java.nio` file system | The file system. The code already took a `Path`, so every real write, sync and rename runs unchanged. |
| rows | RocksDB on a real disk; a stand-in | A stand-in under `RowStore`. RocksDB has threads of its own, and needs real files. |
| blocking callers | rewriting them as callbacks; threads that take turns | Virtual threads that take turns, so the real committer and collector run. |
| judging | a linearizability search; a counter | The shard counts its commands and each reply carries the count, so a stale answer fails at once. |
| planted bugs | switches in the product; patched copies | One line of a copy of the source is changed, compiled and loaded beside the real classes. |

Only one thing broke replay. The hash of a Protocol Buffers message includes an identity hash, and MicroRaft keeps its
followers in a hash map; we found that by reading, and gave members a hash of their own.

## What it found

The first 1,000 seeds failed 72 times. The rarer faults took tens of thousands.

**Acknowledged commits lost**

- **An old disk that recovered as a learner** (2 of 50,000 seeds). Beside two voters, a learner needed to hear from only
  one. But it had since been promoted, and had committed with the other alone: a change counts from when it is written,
  and needs no majority of the old voters. Recovery now checks every membership one step away.
- **MicroRaft commits on two of four voters**, and every move passes through four. A deposed leader that holds an
  uncommitted removal then wins with one more vote, and neither has the commits. Partitions are enough. No seed hit this.
  We saw it while reading a stalled one, and `FourVotersTest` then lost a command in two of its three runs. An extra
  voter that never answers now makes every even number odd.
- **A node that had left the group and come back passed for a lost disk**, which used up the one loss that recovery
  allows for. This too came from reading a stalled seed, and only a unit test shows it.

**Wrong reports, on which an operator or placement would have destroyed data**

- A group was healthy with a wiped voter, because a paused leader took queued answers for fresh ones. Each voter is now asked.
- A deposed leader called a move done, and a replica that still voted was deleted (1 of 50,000). A majority must now confirm it.

**Groups that never recovered**

| cause | fix |
|---|---|
| A rejoining node removed its old member before adding the new, and then could not tell that it belonged | add first |
| A node's lost and new incarnations both voted, and a second wipe took two votes of four | remove the lost one first |
| A move removed a silent voter first, and one of the two left lost its disk | promote first |
| MicroRaft never adds a member that the leader started with, and stops at a removal that a later entry undoes | build the entry ourselves; rejoin |
| The replica with the best log was in an older term, and a refused pre-vote does not move it on | take the term from probes |
| A founder had no rows yet, and there could be no leader to copy from without its vote | copy from any peer |
| The first founder's rows were damaged before anyone else had them | no history before the first election |
| A write failed during a copy, and the replica later halted without knowing why | keep the cause |

**Wrong answers to a late resend**

- Once its table had been dropped and erased, it was refused for a missing file, which reads as never applied.
- Keys were forgotten by log time, but recognised as old by wall time, which stands still after a clock steps back.

Three smaller faults logged errors for no cause, and a killed process could leave a new segment's name unsynced.

## Wrong guesses

- **Removing a silent voter before promoting its successor** was a fix from the first fault tests. It traded a stall that
  an operator can end for one that nobody can.
- **Two of our own fixes stalled groups**, and the next few thousand seeds showed it: counting a group's allowance of lost
  disks against each smaller membership, and a mark of an old disk that outlived its recovery.
- **One stall was the stand-in's fault.** RocksDB syncs its directory when it opens, and ours did not.

## Planted bugs

Seeds are tried from 1, and the same seed must pass without the bug. Any change to the code moves these numbers.

| bug | first caught by seed |
|---|---|
| the log runs what waits for a sync at once | 5 |
| a leader reads without asking a majority | 41 |
| the collector ignores pins | 1 |
| a restarted replica trusts its disk, and votes | 1 |
| a lost disk counts as a witness | 257 |
| a table overlooks its newest request key | 1 |

The last was at first a key that goes with its snapshot. Once keys stayed until their age showed, that line did no harm
to the UUIDv7 keys that the writers send, and 300 seeds rightly passed with it.

## The long run

We began it six times, stopping five to take in fixes. The last ran seeds from 1 to 100,000 on commit `6f0ab09`, as eight
processes of one thread each, which was far faster than one of eight. Other work kept the machine's load average at 60 to
360. A seed took about 70 ms of CPU. It ran to the end.

| seeds | simulated hours | commits | crashes | disks that lost data | moves | failed |
|---|---|---|---|---|---|---|
| 100,000 | 488 | 7,075,806 | 373,343 | 270,519 | 34,471 | 3 |

None lost a commit or gave a wrong answer.

- **Seeds 13994 and 23412 left an orphan.** A clock had stepped back, so the fence stood still while log time ended the
  sweeps. They now end by both clocks, and both seeds pass; the long run was not repeated.
- **Seed 85905 stalled.** The first founder's disk was emptied while it founded a shard, and it founded
  it again. Each of the other two took a different list of members, having answered the second founder before acting on
  the first's word. One later lost disk then looked like two to one of them. A replica now takes no list from a round in
  which it has answered a node that may found the group. That seed and the first 1,200 pass.

## The long run with pairs

After [the rules for lost disks changed](coming-back.md#safety-wins), a first run of 48,000 seeds stalled once, which that page lists. Seeds 1 to
100,080 then ran on `6535066`, as 120 processes on 15 machines, in under four minutes. None failed.

| simulated hours | commits | crashes | disks that lost data | moves | pairs that served | pairs that were rebuilt | vouches |
|---|---|---|---|---|---|---|---|
| 614 | 5,289,986 | 288,814 | 223,591 | 26,654 | 9,531 | 10,593 | 84,675 |

The vouches are a real loss of strictness. Faults in a run are so dense that a lost disk often overlaps a reboot, which must now stop a shard, so
those runs can no longer demand that it heal unaided. A review pointed out that this also excused a reboot that came long after the loss. One
kind of pair now strikes 12 s apart, and gets no operator.

## The long run after the rounds

With [our own appends](frames.md) and two new faults, one of 100,048 seeds failed, and gave no wrong answer. In seed 89672 a shard's only whole replica had its
disk fill during the checkpoint that its new partner was to copy. That fails the rows until they are reopened. Only the borrower got the error, and the replica
would have learned of it from its next command, which needed that very partner. A failed checkpoint now reopens the rows.

Scripting it took four tries, and the first three passed without the fix. The partner must really need a copy, so the leader must have restarted and lost
the entries in its memory; and the disk must fill at one of three steps, so the test tries each of 30. With the fix and the scrub of rows, seeds 1 to 100,032 pass.

## Compaction, staged commits and a failing store

Buffering small files in the shard will tie these three together, so they had to be in the runs first.

- **Compaction** is the real one, on real Parquet files. A stand-in would have been cheaper, but would only have tested the catalog again. Each row is a number, so the
  checks follow rows and no longer paths. Decoding runs in a shared child process and takes no simulated time. Compaction now gets its random names from its caller, so that a seed replays.
- **A staged commit** has 520 files. We did not add a setting for smaller parts, since the real limit is what should be tested. Only one run in five has them.
- **The store** has outages, and changes whose outcome is unknown. Writers commit a file even if its upload failed.

| planted bug | first caught by seed |
|---|---|
| a commit lands beside a staged one | 60 |
| a merge also replaces the files that came meanwhile | 2 |
| compaction takes a failed upload for done | 4 |

Our first bug for the store was a sweep that ignores a failed delete. It was not caught in the minutes that we gave it, probably because the next sweep mends it.

We ran 2,000 seeds, half of them with an erasure time of 8 s. They had 71,382 small commits, 794 staged ones, 7,479 merged files and 7,762 unknown outcomes in the store. None lost
a row or gave a wrong answer. Eleven stopped because compaction logged an error: a fault had held a merge up for longer than the run's 2 s of grace, and the catalog
rightly refused its file. We first let the check of the logs accept that message. An independent reviewer (a model) saw that this hid a defect: compaction took the refusal
as lasting, and left the partition until it changed. It now tries again, and the check excuses nothing new. A seed costs about half a second of CPU on a heavily loaded machine.

## Not covered

The store's own protocol, names and tenants, the root group and its planner, delete files, and a graceful stop. Nor does a
run set two clocks wrong, or lose more than a minority of disks while other faults strike.

## A merge whose file was swept

One seed in 24,500 (6003307) logged an error. A slow node took six simulated seconds between writing a merged file and committing it, and the sweep, whose grace is two seconds there, had deleted the file.
The commit was rightly refused. But compaction took that refusal for a lasting one, and gave up on the partition until its next change. It now merges again, as it did already when told that its upload was too old.
The seed passes with that change alone, and `CompactionTest#aMergeWhoseFileWasSweptBeforeItsCommitIsMadeAgain` guards it.

Seed 7053764 then logged the same error for a file that a merge had to read. The merge had waited through an outage, and its pin lasts only six seconds there, so we take it that the file was rightly collected.
In a trial, calling `job.keepAlive()` in `Compactor.runOrGiveUp` before it logs made it pass, and also seed 8011474, which failed in the same way. Seed 7090813 has the same symptom. [That change has since been made](../bugs/merge-outlives-its-pin.md).
