# Moving the store's placement groups

## The problem

The store runs Paxos for each key over a group's three holders, with no leader and no log. To add, drain or replace a node
the holders must change, while puts, checks and deletes go on, with nodes hearing of the change at different times. No key
may be written twice, no object may be called absent, and no deleted one may return.

## Options

They were compared by working through failures; only the last was built.

**Treat the newcomer as the old node with an empty disk.** Recovery exists already: fence the other two, copy their rows,
then vote. But for the whole copy, which takes hours on a full node, the group would have two voters and survive no
failure. A planned drain should not cost that.

**Copy first as a learner, then swap after a fence.** The window is short, and we thought that the newcomer could finish
from any two old holders. It cannot. Say A has voted for v, C has promised a higher ballot, and B has voted for w in it.
A newcomer that reads A and C adopts v, which makes v look decided, and a later round over B and the newcomer chooses w.
It must copy exactly C, or both A and B, and then a failure in the window stops the group again.

**Joint quorums.** Chosen. While the group moves, a decision needs a majority of the old holders and one of the new. The
newcomer votes from the first moment, as an acceptor that has never voted may. Older keys reach it through the ordinary
repair round, so no vote is ever copied, and the safety argument is Paxos's own. The two holders that stay are a quorum,
and so is any three of the four. A move can be called off at any time. The price is a fourth copy of each put meanwhile.

## Details that were not obvious

- **Epochs must be equal, not merely new enough.** Quorums of neighbouring epochs overlap, so we first let a holder with an
  old map vote. But it would purge a tombstone once its old partners had it, while the newcomer still had the write.
  Refusing is cheap because the root's leader pushes each map to every node, and heartbeats carry it otherwise.
- **A look-up checks the epoch twice.** The holder that leaves deletes its rows, and a read that began before could say "absent".
- **The disk records which stay its rows belong to.** A node that was down while a group left it and came back holds rows
  whose tombstones were purged without it. It must drop them before it votes.
- **A member whose disk does not know the group has an old disk.** That is proof, so such a disk cannot be vouched for.
- **The newcomer warns of purges that it never saw.** Otherwise an old disk, whose first partners have all been replaced,
  would find nobody to tell it that its rows had been deleted.
- **A newcomer that reboots does not wait for the node that it replaces.** That node is often dead, and all the newcomer's
  votes are shared with a holder that stays.
- **The pass reads to the very end of each feed**, as recovery does, since a failed round moves a key there.

## Evidence

`MovesTest` scripts these cases. `FaultsUnderLoadTest#norDoesOneWhileGroupsMove` strikes each kind of fault during a move,
calls a quarter of the moves off, and tells the nodes of each map one at a time, while twelve callers race on forty keys.

It passed 20 seeds. We then planted eight bugs, one at a time:

| planted bug | caught by `MovesTest` |
|---|---|
| a holder ignores the epoch | yes |
| the new majority alone decides | yes |
| the old majority alone decides | no; we added a test, which does |
| a move ends without the pass, or without the bytes (two bugs) | yes |
| rows of an earlier stay are kept | yes |
| the newcomer gives no warning of purges | yes |
| a disk that does not know its group is trusted | yes |

Two runs with real processes used `bench commit`, which never resends. Each was run once, on one 32-core machine at a load
average of 80 to 180 from other work, so their latencies mean little.

| run | result |
|---|---|
| Three nodes behind HAProxy, 150 commits and uploads a second. Each was restarted, then one was replaced. | None of 19,426 commits missed. Three seconds had a p99 near 1 s, which we did not explain. |
| Nine nodes in three zones, 200 commits a second, each looked up in the store. One zone was killed, given up after 20 s, and later started again. | 12 commits in the second of the kill had an unknown outcome, and no other of 19,911 missed. Settled 28 s after the kill, and 11 s after the return. The audit was clean. |

## What it costs

Each wave of groups reads its sources' whole feeds, and the node that leaves scans all its rows, because keys are ordered
by name for listings and not by group. Waves of 64 keep the number of passes to four for a whole node.
