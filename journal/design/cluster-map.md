# The cluster map and where leaders sit

## The problem

Every request needs to know where a shard or an object is. If it asked the root group, that group would be on the commit
path, and its loss would stop everything.

## Decisions

- **Each node acts on its own copy, on disk.** At first it polled the root group once a second. Once groups could move,
  store calls between nodes with different maps were refused, so the node that commits a map now pushes it to all, and a
  heartbeat's answer carries it to any that missed that. This also works while the root group is down.
- **Founding goes through the log.** Every node can compute the first map from its configuration, and could have used
  that directly. But a node whose file says 12 shards, among peers with 24, would then route by a different map, and so
  would a wiped node after someone edited a default. So each proposes its map, the first wins, and all use the winner.
- **A preferred leader for each group**, the first of its members. Members are laid round a ring, so preferences are
  even. A node that leads a group that prefers another hands it over once the group has been healthy twice running. No
  node needs a view of the whole cluster, and two cannot fight over a group. Balancing by load reorders
  members in the map.
- **The configuration's peer addresses win over the map's.** Otherwise a cluster whose nodes had all moved could never
  reach its root group to say so.

## Changing it

- **The root's state machine is one compare-and-swap.** A command for each change would have put the planner inside a
  replicated state machine, where every later improvement is a change of format. Instead the planner is a pure function of
  the map and the heartbeats, run by whoever leads. A test runs it for 27 nodes without starting one. The map is sent whole.
- **The plan is the map.** A group has members and a target, and the leader keeps nothing else, so any successor resumes.
- **A replica's rows go only when its leader agrees** that the node is no member. A node's map may be old.
- **Dead is an observation, not a state.** A node that returns is simply the least loaded. Silence is counted in rounds of
  listening, so a leader that was itself paused does not find everyone dead. Ten minutes outlasts a reboot.
- **Founding now waits for every configured node to say that it has no map.** Before, three new nodes whose ids sorted
  first would have founded a second cluster.
- **A sole founder must name another member before the cluster grows.** With an empty disk it would otherwise ask nobody,
  and found a second cluster. For the same kind of node, whose file names only members that have left, a heartbeat's sender
  pushes its map to a receiver that is behind.
- **Ids are never reused**, so a removed node that comes back learns that and stops.
- **A node with an old map must not deny a new shard.** It answered 404 for a table whose shard number was above its count.
  It now asks the root group first, and new shards open only once they have a leader.
- **Eight shards a node.** With a fixed 24, a cluster of 27 would have had nodes that lead nothing. More shards for each node
  mean fewer commands in each entry, so we kept the number that three nodes were tuned with. We did not measure others.
- **Load moves a shard only past a margin.** A shift must leave the two nodes closer than they were, and the gap must exceed
  a fifth of the measured traffic. In the planner's test, rates that wander by 20% move nothing in 200 rounds, and growing
  a cluster takes at most 1.1 times the least possible number of moves. The weight of 500 commands a second is a guess.

## What it does not do

While a node is down and not yet replaced, its leaderships go to whoever wins the elections, which need not be even. Moves
choose by load alone, so after many of them a node shares groups with more than its four neighbours.
