# The cluster map and where leaders sit

## The problem

Every request needs to know where a shard or an object is. If it asked the root group, that group would be on the commit
path, and its loss would stop everything.

## Decisions

- **Each node acts on its own copy, on disk.** It polls the root group once a second with the version that it has, and
  gets bytes back only if there is a newer one. Pushing would be quicker but needs its own catching up after a
  partition, and nothing waits on a map change. A test restarts half of a six-node cluster while the whole root group is
  down, and commits.
- **Founding goes through the log.** Every node can compute the first map from its configuration, and could have used
  that directly. But a node whose file says 12 shards, among peers with 24, would then route by a different map, and so
  would a wiped node after someone edited a default. So each proposes its map, the first wins, and all use the winner.
- **A preferred leader for each group**, the first of its members. Members are laid round a ring, so preferences are
  even. A node that leads a group that prefers another hands it over once the group has been healthy twice running. No
  node needs a view of the whole cluster, and two cannot fight over a group. Balancing by load can come later, by
  reordering members in the map.
- **The configuration's peer addresses win over the map's.** Otherwise a cluster whose nodes had all moved could never
  reach its root group to say so.

## What it does not do

Members never change after founding, so the reconciler only hosts and routes. Moving a replica needs a step in the map
between "wanted" and "done", so that the old replica is retired only after the membership change has committed. While a
node is down its leaderships go to whoever wins the elections, which need not be even.
