# Splitting a shard

**The problem.** A table stayed in the shard that its UUID names. A cluster that was founded with three nodes had 24 shards, so its old tables had 24 leaders however many nodes it gained. Added shards got only new tables.
[The manual](../../docs/internals/splits.md) says how a split works. This page says why.

## Which shard has a table

| option | why not, or why |
|---|---|
| Clone the shard, and let each half delete the other's tables. | Groups are founded only empty, and a replica that catches up by copying skips the splitting entry. Three classes also rebuilt UUIDs from the shard that was asked, so a child would have named the wrong objects to the collector. |
| Give a moved table a new UUID. | The UUID is its location, and is in every client and credential. |
| Let the map alone say who owns a table. | The root group would then be inside the pause, and a node with an old map could write to the old copy. |
| **The shards record it, and the map is a hint and a second record.** | Chosen. One command of the parent decides. A restore and a partial restore follow the rows, and a walk over a family needs no map at all. |

A gate before the table machine rewrites the asked shard's number to the family's, shifts the log's position, and hides the rows that have been given away. So no class behind it knows of splits.
A child holds one family and is no family of its own, because a key has no room for the number.

**The gate's cost.** Its first form read two more rows for each request, which the tests of cost refused: 8 keys for a commit, against a limit of 6. Commands now find the share in the level's row, which they read anyway.
Queries find a flag in the census, which is handed on to the code that would have read it again. A shard that has never been split or rebuilt reads nothing more, and another reads one more row for a query.

## Copying

The plan was to use the export and import of backups, from a checkpoint. We did not, for three reasons. A checkpoint dies with its replica's process. An import closes the whole group and takes every row. And neither says what has changed since.
Once the parent notes each written key, no checkpoint is needed: pages may be of any moment, since a row that changes after it was read is read again. The child's position is in its own rows, and each page applies only at the position that it was read for. So the driver has no state, and two drivers do no harm.

The child builds its census, due queues and pin index as each row arrives. Doing that at the end would have put a walk over all tables into the pause.

## The pause

**First design: freeze, copy the tail, hand over.** The handover took effect only if the child had every change, and a freeze of 500 ms made that likely. It was safe, and passed 140 simulated seeds.
But it needs three and a half round trips inside the freeze. Under torture, on 8 cores of a machine at a load average of 140, one split took three minutes with no fault under way. We take lapsing freezes for the cause, though we did not trace it. A shard that is hot enough to split is just where round trips are long.

**Chosen: hand over first, and copy the tail from rows that stand still.** The parent accepts a handover if the child lacks at most 4,096 changes. This always ends, needs no freeze, and has the same three round trips.
Its price is that reads wait too, and that a driver which dies in between leaves the tables unserved. So a request that has waited 50 ms copies the tail itself. If the child has no leader just then, the tables wait for one, as they would a moment later.

Under the same torture and a load average of 170, the chosen design took 21 s and 23 s from the child's founding until the map said that it served, the first of them through the kill of a node.
Each of the two runs kept every promise. The second ran out of time after three of the four splits that it wants.

**Timed.** `bench growth --to 3 --rate 600 --splits 16` split 16 shards of 75 tables each, one after another. Three nodes and the generator had 8 quiet cores, with 0.05 stolen. It ran once.

| whole writes | count | p50 | p99 | slowest |
|---|---|---|---|---|
| before the splits | 9,160 | 5.6 ms | 23 ms | 41 ms |
| to tables that were moving | 237 | 11.7 ms | 43 ms | 53 ms |
| to the parent's other tables | 275 | 10.0 ms | 43 ms | 48 ms |
| to other shards | 10,560 | 9.6 ms | 43 ms | 75 ms |
| afterwards | 8,903 | 5.4 ms | 14 ms | 36 ms |

So the pause is far below its bound of 1 s, and cannot be told from the noise. But every table was twice as slow meanwhile, where the target is no change. That run asked for the cluster's status ten times a second, which we suspect, and the benchmark now asks once a second.
Founding a shard and cold code are the other suspects. Only about 15 writes a split went to moving tables, so most pauses met none.

One shard of 3,000 tables was split under 1,000 writes a second. By the log, the copy took 1.2 s, and the child served 21 ms after the handover. But that run gave no report, because the generator later ran out of file descriptors.
Its 8 cores were full, and 2.9 were stolen from the machine, so unanswered writes may simply have piled up. We have not ruled out a stall after the split. No large shard has been timed.

## Torture

The fault had met only three of the four splits that coverage asks for. That was starvation and no fault of splitting. At a load average of 300, a restarted node stayed behind for minutes, on shards that had never split too, and the next fault waits for a whole cluster.
With cores to spare, the same fault made four splits in two minutes beside backups, restored one of those backups, and kept every promise.

That run also showed that its kills missed the point. On a cluster that keeps up, the steps from the first page to serving take under half a second together, and the status shows none of them. Each step is now logged, and torture follows the logs and kills on the line.
It reports the last line that was there when it struck. In each of 12 kills, that was the step that it had aimed at.

The new fault found one bug, in torture itself: after it had killed every node, it gave up if none answered within 30 s.

**No checked run has had those kills.** Three runs on 8 quiet cores, of four kills each, covered all nine steps between them. Every split ended, commits went on, and no node logged an error. But each run was cut off at 200 s, before it had checked its record.
On the shared cores a split took three minutes or more, so no longer run finished.

## Growth

`bench growth` took one cluster from three nodes to nine, and then split each of its 24 shards, under 40 writes a second to 600 tables. No write failed, and every table had its rows.
Each node ended with 72 placement groups and led 4 to 6 of the 48 shards, with 40 to 99 of the old tables. The busiest led 1.45 times the mean of the commands, against a target of 1.3. Below 100 commands a second the planner goes mostly by counts of shards.

The run's times say little, since it had 16 cores at a load average of 100 to 130. The p99 was 243 ms before anything happened, and writes took up to 5.8 s during the splits, those of other shards no less than those that moved.

## Rebuilds

A parent that is rebuilt from before its split would serve old copies, and its collector would delete files that the child's tables need. Every rebuild therefore marks the share as doubted, until it has been compared with the root group's map.
The map may lag behind a handover, so the child is asked too, by a command that voids any handover from before the rebuild. `ShardSplitTest` has each of these cases.

A restore nearly lost tables in a way that we found only by reading. It put the backup's splits into the map before it had closed the new cluster's shards, so the driver could have finished an unfinished split on empty shards.

## Splitting by itself

Shards cannot be joined, and more shards mean smaller batches in the log. So a shard is hot only relative to the cluster: over a third of a node's even share, and over 500 commands a second. `SplitChoiceTest` runs the rule over even tables that began in 24 shards:

| nodes | commands a second | shards in the end |
|---|---|---|
| 3 | 10,000 | 24 |
| 90 | 10,000 | 24 |
| 27 | 100,000 | 96 |
| 90 | 200,000 | 384 |

Without a guard, one hot table would be chased through a dozen splits. A shard whose last split left the other half under a tenth of its weight does not split again, so such a table costs one.

**It is off by default.** A split cannot be undone, so `cluster.auto-split` waits for one checked torture run with a kill at each of the nine steps, and for the timing of a hot shard's split:

```sh
./tallyhouse torture --faults split_shard --with files,sql --backups --seconds 600
./tallyhouse bench growth --to 3 --set cluster.shards=1 --rate 1000 --splits 1
```

## Placement groups

Their number is in every store's fingerprint and in each key's group, so growing it would need a protocol of its own. The default of 216 is enough for 100 nodes: the planner keeps all nodes within one group of each other, so the fullest of 100 holds 7 against a mean of 6.5. The worst size is 92 nodes, with 8 against 7.04.
With 720 it would be 22 against 21.6. We ran that default under torture, but not through any test that adds a node, where it would need larger waves of moves. So it stays at 216.

## What stands in the way

- A tenant's home stays where it is. Names, credentials and queries of all tenants that existed at the founding keep their 24 leaders.
- Benchmarks cache a leader for each number in a UUID, so after a split they pay an extra hop for half of their commits. The Java client keeps a leader for each table.
- A backup holds one family's index of packs in memory, which no longer shrinks with the shards.
- The parent keeps its copy until all three of the child's replicas are well. Values that are erased meanwhile stay in that copy, and neither half can split again.
- A whole backup is refused by a cluster that has itself split a shard, whose nodes may still route by that split. A cluster that never had a tenant splits only if it is told to, so we left that.
- `--all` has the fault `split_shard`, but no build runs it. A run of its own takes over three minutes of eight cores.
