# Another cluster's directory wiped the healthy nodes

**Found by** an independent tester (a model), on the operator's tools. A review of the code (by a model) added two clusters that share a
secret and one wrong peer address, and a first node that is emptied and founds a second cluster.

**How it showed.** One node of three was started on the directory of the node with the same id in another cluster. Within 8 s both
healthy nodes had deleted all their objects. In other runs they discarded their logs, or set their rows aside.

**Cause.** Nothing named the cluster. A directory recorded only its node's id, and ids repeat between clusters. A node took any map with a
higher version, and a replica believed any peer that showed a later membership or generation.

**Fix.** The founders draw a random id, and the root group commits it in the first map. A node stamps it on its directory, on
`replicas/` and on `store/` before it saves that map, and refuses to start if they differ. The handshake carries it. A node that most of its
peers prove to be of another cluster exits, because its clients would otherwise still reach it.

These details took the thought:

- The first rule for exiting counted only the peers that the node dials. The first node of a grown cluster may name just one, which is no majority, so the test's
  stranger ran on. Nodes that call it now count too.
- An empty node has no id, and must be able to connect to get its map. So it can learn its cluster on an open connection. Closing all
  connections then would fail calls at every founding. It sends one more handshake frame instead, ahead of anything else, and the
  receiver compares the ids at every frame.
- A cluster of an earlier release gets its id from the root group's leader, as an ordinary change of the map, so a kill at any point leaves
  one id or none. The nodes cannot wait for that before they serve: a root group that lacks a voter needs `rebuild`, and that needs a
  node that serves.
- A directory of an earlier release has no id, and may be a stranger's. A node that has a map therefore takes none without an id from a
  peer. A replica ignores rows of an earlier release that share no member's incarnation with its own. Such a stranger is not made to exit, and
  its store is [not always told](another-stores-disk-served.md) from our own old one.
- A directory that has an id never founds a cluster.

**Founding again by mistake.** Nodes with empty disks now listen for 2 s before they found a cluster. A running member dials them within that
time and gives them the map, even if their files do not name it. If all the real members are down or cut off, nothing can tell the case from
a first start. The new cluster then has another id, and the two never exchange anything.

**Cost.** The data directory and the handshake go to version 3. A new cluster starts 2 s later. Each frame costs one comparison of two
strings, which was not measured.

**Tests.** `WrongDiskIT#theDirectoryOfAnotherClusterEndsItsNodeAndCostsTheOthersNothing` and
`UpgradeTest#theDiskOfAnotherClusterCostsTheOthersNothing` fail without the fix. `NettyTransportTest`, `DataDirectoryTest`,
`ClusterServiceTest#anEmptyNodeWhoseConfigurationNamesOnlyItselfHearsFromItsClusterAndFoundsNoOther` and
`ReleasedClusterIT#theNodesAdoptOneClusterIdThoughAllAreKilledAsTheFirstLearnsIt` cover the parts.
