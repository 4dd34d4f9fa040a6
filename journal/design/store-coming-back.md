# The store after two faults

## The problem

A recovering store node asked all its partners and believed whatever answered. Two faults at once broke that both ways.

- **Wrong answers.** With two of three `store/` directories empty, or one empty and one provably old, beside a node that
  had missed the writes, all three logged "has caught up". Fifty committed files were absent, and their keys took other bytes.
- **Needless stops.** With one machine dead, a plain reboot of another stopped the store until someone vouched, and did so
  again at every reboot.

The two pull against each other. An empty disk, a rebooted one and a third that may lag look exactly like an empty disk,
a rolled-back one and a third that does lag. [Torture](torture.md)'s seed 6 produces the first, and the second loses data.
No rule can tell them apart afterwards, so the evidence has to be made in the seconds between the two faults.

## Who is a witness

A disk is *current* (by the mark, or because it has recovered), *doubted* (rebooted) or *lost* (empty or known to be old).
Lost is on the disk before anything else is, so a later reboot cannot turn it into doubted.

| the node is | a current partner | a doubted one | a lost one |
|---|---|---|---|
| doubted | witness | witness, or all could never reboot | no |
| lost | witness | no | no |

The lower middle cell is the one that is easy to miss. If an empty node copied from a doubted one, it would become current
and then testify for its own source.

The store had more evidence than it used. Each partner keeps a cursor into this node's feed, and a cursor beyond the
feed's end shows an old disk even after a reboot. A doubted node therefore is no witness until it has been held against
the cursors of every holder that the asker can hear; otherwise two old disks could race each other past the evidence.

## Recording that a node is out

| option | why not, or why |
|---|---|
| A flag in the cluster map | The store would recover only after the root group, and a new epoch stalls every call while maps differ. |
| Move the group to two members | The same, and the absentee would drop its rows and copy them all again. |
| Trust a partner that was up throughout | It may have been cut off while the other two wrote. |
| A lease on the record, so that a lone survivor can end it | The holder cannot tell a rebooting partner from a cut, and a reboot outlasts any lease that is useful. |
| A pact between the two survivors | Chosen. It needs no leader, and changes no epoch. |

A pact has two halves, one on each disk, and each half has three stages.

| stage | this node's answers | the others may | it moves on when |
|---|---|---|---|
| begun | make no quorum with the absentee's | | the partner has begun too, and its feed has been copied to the end |
| settled | the same | recover from this node alone | the absentee is current |
| ending | the same | | the partner, asked afterwards, is ending or has no half |

So a node refuses the absentee from before its partner's half is settled until after it has ceased to be. Any node can
run a request, so the refusal travels in each answer, and the caller drops the absentee's. With no pact that costs one
test for an empty list. Look-ups must drop it too: two equal votes would otherwise read as decided, though only one
survivor had them.

A pact is for three nodes, not for the absentee alone. With one record for each absentee, a dead node anywhere in a large
cluster would have kept a returning node out of all its groups.

What a pact costs is slack. If one of the pair dies before the return is synced, the other two are intact and still
must not serve, because the dead one would come back saying that its partner can recover from it alone. An operator's
`vouch` or `rebuild` ends that, and loses nothing. A settled half serves the absentee as well as the partner, or an empty
absentee could never rejoin such a survivor.

A node goes out after 1.5 s if its connection is broken, since torture can reboot a second node 2.5 s after a kill. One
that merely hangs gets 9 s, because pauses and cuts end by themselves and often come in runs.

## Founding

"All my partners are empty" used to be an ordinary recovery. Now the first node to found the store would look, to the
other two, like the one survivor of two lost disks. So a blank disk has a random id, the node that sees all of them blank
stores the list, and a disk that finds itself on a list has never voted. A count of votes would not do: a node that
missed every write of a young cluster has none either. With every `store/` emptied nothing inside them can tell, so a
file beside the directory does.

## What it costs

Three holders in one process on three cores, default settings, nine runs each, on a machine at a load average near 60:

| | least, median, most |
|---|---|
| a restart within 1.5 s, until its partners count it | 11 ms each time, which is the test's polling step; no pact, no sync |
| from a stop until both halves are settled | 1,706; 1,727; 1,765 ms |
| from the start of a node that is out until it counts | 108; 200; 209 ms |
| from the start of a rebooted survivor until a put succeeds | 4; 75; 159 ms |

A node that merely restarts, and takes longer than 1.5 s over it as a JVM does, costs each partner four small synced
batches and one reading of the other's feed from its cursor. No call waits for any of them. It counts 0.2 s later than it
used to, and `/health` waits for that, so a rolling restart stays safe. Beside a dead node, `/health` also waits 2 s for that one's
answer. Each node sends each partner ten small messages a second. We did not measure that on a large cluster.

## What we got wrong

- **Both of a pair could reboot together and recover from each other.** A review found the history: copy both disks during a
  pact, let the third return and take writes, restore both copies. They revived the pact and served the old history,
  while the node with the evidence was only slow to start. A doubted disk's pact now counts only once the absentee has
  answered as lost. We kept that much on reasoning alone, and torture's seed 6 then needed it: it rolled one disk back and cut
  all power before that node had recovered.
- **A node called itself counted too early.** It went by answers from before its partners had noticed its empty disk, and
  they began their pact just afterwards. An old test stopped a second node in that gap. It now goes only by answers to
  questions that it asked while current, and a partner that is about to write a half says so.
- **`store.recovering` fell to 0 before the readmission,** which invited the same mistake from an operator.
- **We expected a rebooted disk beside a rolled-back and rebooted one to serve.** It does only if the first one's cursor
  has not yet moved past the copy. Once it has, the old disk is known to be old, and the first has no witness.
- **A plan for a rebuild waited for every waiting node to call itself stopped.** An empty node behind a doubted one never
  does, since the doubted one has the complaint. The test of all pairs took 390 s instead of 31.
- **In a rebuild, two old disks would have kept each other's deleted rows alive,** since a row was dropped only if no partner had
  it. Lost disks no longer count for that. This one came from reading.

## Evidence

`TwoFaultsTest` runs 82 cases: each pair of intact, rebooted, dead, empty, old, and old and rebooted, beside a third
that has everything, some, nothing, or nothing and is out. It says for each whether it must serve, and rebuilds the rest.
The two cases that it leaves out are the exception that leaves no evidence. `AbsenceTest` scripts the pacts.
`FaultsUnderLoadTest` gained storms in which faults overlap.

Twelve seeds of the storms passed. We planted one bug, callers that ignore pacts, and `AbsenceTest` caught it.

Torture's seed 6 ran twice on three cores of a machine at a load average near 100. In 300 s it kept every promise, but
struck only 7 faults, none of them an emptied disk. In 900 s it struck 16, and came through the emptied disk and the power
cut four seconds later with no operator and a clean audit. That run failed all the same: one restore had no answer in
six minutes, while shards elected leader after leader, as [once before](torture.md#seed-6-on-an-overloaded-machine).

The protocol is not in the deterministic simulation, and the nodes of these tests stop cleanly, so the order of its
syncs rests on reasoning and on torture.
