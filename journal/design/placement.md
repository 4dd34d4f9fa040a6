# Placement after growth

Unless a section says otherwise, figures come from the real planner in `GrownClusterTest`, against nodes that finish each move at once.

## Leaders

After a cluster of three had grown to six, a study found nodes that led 4 to 13 of its 48 tables. There were two causes. A shard's traffic weighed only 1 for each 500 commands a second, so most loads were balanced by count.
And a lead moved only straight to a fellow member with room, of which a busy node often has none.

Weights are now shares of the whole traffic, and the planner looks for chains of up to three shifts. The table has the busiest node's commands over the mean, for the worst of ten draws in which shards' rates differ by up to ten times.

| nodes | commands a second | before | now |
|---|---|---|---|
| 3 | 300 | 1.30 | 1.13 |
| 3 to 6 | 300 | 1.49 | 1.18 |
| 3 to 9 | 300 | 1.75 | 1.21 |
| 3 to 9 | 10,000 | 1.54 | 1.19 |
| 9 to 27 | 30,000 | 1.82 | 1.27 |

We did not measure the two changes apart. One shard that is busier than a node's share cannot be evened out until shards can split.

With traffic weighing more, two gaps in its measurement would have moved leaders about. A shard looked idle during a handover, and a replica that had just arrived began its average at zero.
Nodes now keep the last rate that they heard, and a new leader goes on from it.

## Shares were wrong for replicas

The first [run on nine machines](separate-machines.md) showed what those tests had missed. The benchmark began by creating 3,750 tenants in 4 s, which left shard 1 with an average of 123 commands a second.
That was nearly all the traffic there was, so the shard weighed more than the other 71 together. Within 6 s the planner had moved all but two shards off each of its three nodes.
As other traffic arrived, it moved shards back, but not the same ones. That made 133 copies in about 30 s, and nodes then shared shards with five to eight others, where the founders' ring has four.
The second run did the same. In a real cluster, one busy table at night would have copied most of the catalog.

We had believed that an average over two minutes kept bursts from moving anything. It does not, because dividing by the total undoes the averaging.

Shares now decide only who leads, since a handover copies nothing. A replica weighs at most 1 more for each 100 commands a second, which is about a shard's part of `peak`.
We did not try a longer average, which would have hidden the burst but not the one busy table. The figures are from the real planner, in `PlannerTest`.

| on nine nodes | before | now |
|---|---|---|
| moves after that burst | 71 | none |
| shards left on a node whose one busy shard gets 1,000 commands a second, of 24 | 1 | at least 16 |

The leaders' spread in the table above was measured before this change. `GrownClusterTest` shows that it is still under 1.3 in each row.

## The store's partners

A node polls each partner, follows its feed and batches for it alone. As founded it has four. The table has the most partners of any node, and then the number of moves.

| growth | groups in order, as before | prefer a node that is a partner already | the emptiest node picks its groups | **that, only while few nodes are new** |
|---|---|---|---|---|
| 3 to 9 at once | 4; 480 | 8; 534 | 7; 480 | 4; 480 |
| 9 to 27 at once | 4; 576 | 18; 611 | 17; 581 | 4; 576 |
| 3 to 27 at once | 16; 639 | 6; 639 | 15; 639 | 16; 639 |
| 3 to 27 by threes | 19; 1,413 | 17; 1,533 | 9; 1,355 | 11; 1,362 |
| 3 to 27 one by one | 20; 2,081 | 17; 2,120 | 17; 1,573 | 14; 1,569 |
| 9 to 99 by nines, 720 groups | 35; 5,319 | 26; 6,296 | 14; 4,925 | 14; 4,955 |
| 9 to 99 one by one, 720 groups | 35; 11,572 | 29; 12,238 | 21; 6,174 | 27; 6,180 |

We expected the second column's rule to be enough. It was worse than nothing where a cluster triples, because plain order happens to repeat the founders' ring there. Both losers were throwaway edits, and were not committed.

The chosen rule is nowhere worse than before, and it nearly halves the data moved in slow growth, because it takes only from nodes that have more than their share. **It gives no fixed bound.** An even share for one new node must come from nearly
every other node, so a bound would cost either evenness or further moves.
