# Upgrades without stopping

## The problem

An upgrade stopped every customer for 34 to 44 s, and could not be undone. Three things forced that. Nodes with different protocol numbers refused each other, a directory
was raised as soon as it was opened, and a raised `RULES_VERSION` held each group until all its voters had answered. Equal numbers were worse: builds that differed in their
messages passed each other's check, and nothing compared the rows of a running group.

## What was chosen

Commit `6724e443` is release 0.5.0, and whatever it stores, sends and applies is level 5. Its three numbers are frozen. A later build keeps to level 5 until an operator finalizes.
[Formats](../../docs/internals/formats.md#levels) has the rules. These were the choices.

### Where a shard gets its level

| option | why not, or why |
|---|---|
| The replica's own copy of the map | Replicas hear of the map at different entries, so they would differ. |
| Each command's `rules` alone | Nodes hear of the level one by one, so a command of level 5 can follow one of level 6. Any counter or index that level 6 keeps would miss it. |
| A command that switches the shard | Something must send it to every shard, again after a restore or a rebuild, and a command of level 6 can overtake it. |
| A field of the log's batch and of `Applied` | It needs no row. But the level would not travel with an export, and the leader that stamps a batch may be behind the command's sender. |
| A row that the first command of level 6 writes | Chosen. It goes wherever the rows go. It costs each command one read of a five-byte key, which `RowBuffer` caches, and `CommitCostTest` passes with its limits unchanged. |

The price is that a rule of level 6 can meet a command whose sender left out its new fields. Refusing such commands would have spared the rules that, but it would fail or resend requests while finalizing.

A gate is an interface with one abstract method, and the objects that code already has implement it. A default of "newest" would have saved edits to eleven test doubles, but a wrapper that forgot to
override it would have opened the gate silently. `CommandRules.CURRENT` is deleted for the same reason.

### Finalizing in two steps

The first design checked the members' releases and then changed the map. On paper it fails if a node goes back between the two. That node drops the level from the map, since it does not know the field, and
keeps the same version, so nobody would send it the map again. Worse, a leader that has not yet heard can replicate a command of level 6 to it, which it would apply by the old rules.

So every member first stamps its directory and cuts off older peers, and the map changes only if it is still the version that was surveyed. A node that is added meanwhile makes the whole thing run again. The cost is that
a finalize which fails halfway may already bar the way back for some nodes. `upgrade status` shows each directory's level.

| case | what happens |
|---|---|
| A member is down, or was added and never started | It blocks finalizing until it runs or is removed. Its last known release is not believed, since it may come back on another. |
| A member is wiped, or a node is added, afterwards | On the new release it stamps its directory before it saves its first map. On the old one every peer refuses it in the handshake, with a reason that its log shows. |
| Founders of both releases | Each asks all the others first, and the first map has the level that all can follow. |
| The root group is rebuilt from an older copy | It takes the newest map that a node has. A node never lowers its own level, whatever map it is given. |
| A backup runs across the finalize | It records the level of the node's directory after its checkpoints, which no shard can be above. The level at its start could have been too low. |
| A backup of level 6 and a cluster at level 5 | The restore is refused by the check that 0.5.0 already made. |

The handshake's own number stays 5. Raising it would have made the old node log only "protocol version 5 cannot talk to 6".

### Digests

A new command that hashes the rows would have needed level 6, and so could not check the very time in which replicas are likeliest to differ. But 0.5.0 already has a command with which every replica keeps a checkpoint, for backups,
and a read that any replica answers. Together they give each replica's rows at one index. A new replica hashes its pages, and an old one sends them, so `check` compares the two releases while both run.
A running hash in the apply path was rejected, as it would tax every commit and miss rows that a disk has changed.

### The tests of the gate

`GatedMessagesTest` reads the previous release's `.proto` files from Git, so it has no baseline that someone could record again. It shows only that a field names a change, and not that the code asks.

`ReleasedCommandsTest` plays commands that the unit tests sent at level 5. The jars of `6724e443` computed the expected digest after each. A history was kept only as far as its last step that did something new: a kind of command with a
field of a row, a reply or a reason that no shorter history had shown. That left 292 of 1,150 histories, with 10,367 steps in 668 KB, which play in 4 s. One inverted condition in `TableNaming` made 24 of them differ. No other fault was planted.
A recording covers only what it happened to do, which [the earlier design](upgrade-replay.md) held against it. The digests in `check` and
`RollingUpgradeIT` are the second net. Neither covers the store's files or the bytes of rendered manifests, except as far as that test's traffic reads them.

## Measured

`RollingUpgradeIT` ran three nodes, their child processes, three PyIceberg processes and the writers on four shared cores. It restarted nodes six times, once after `kill -9`. No request failed,
and the longest of 9,466 timed writes took 0.54 s. SQL and PyIceberg are not timed. PyIceberg never fails over, so the test turns it away from a node before that stops, as a load balancer would.

**What failed.** In the first run, 4 of 6,999 writes waited 2.7 to 5.1 s, and the next longest 0.57 s. All four were posts of a Parquet file whose footer is not trusted, and each was the first such post that its node had seen.
I first blamed class loading. On one idle node of 0.5.0, the first post took 1.74 s and the second 0.02 s. The log of loaded classes gave 0.4 s to those, and showed a gap of 1.35 s in which the node started the child JVM that decodes.
That happens after any start, and no later release can change it for a node that goes back to 0.5.0. So that writer stays in the test, where it must not fail or lose a row, but it is not held to the second.
Starting the child ahead of time would cure it for new releases. It would cost every node a JVM that it may never need, and it is not built.

## What stays

An upgrade from a release before 0.5.0 still needs a full stop and every voter, for [the reason given then](upgrade-replay.md). From 0.5.0 on, no rows are chosen or copied, so a majority is enough.
