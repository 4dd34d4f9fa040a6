# A disk from before the cluster grew served alone

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A cluster grew from one node to three, and the first node's disk was later restored from a copy made before that. The node led
every shard by itself, served old heads, and acknowledged commits that were then lost: 114 of 410 rows in one run.

**Cause.** A replica in doubt asks the other voters, and this one's rows and map knew of none. The store, going by the same map, had no
partners to catch up with.

**Fix.** It has three parts, and the first two were not enough.

1. A node that cannot prove its disk, and whose map makes it the only member of any group, first hears from the nodes that its configuration
   names, and listens for 2 s for others. So the store and the replicas start on the present map. The configuration does name another node,
   because a cluster of one refuses to grow until it does.
2. A sole voter in doubt waits for every node that the map places its group on. This covers `replicas/` being restored by itself, and peers
   that give their map and then fall silent.
3. With those two, the test still read 0 commands where 5 were acknowledged. The replica heard its peers, set its floor and started Raft, and
   MicroRaft makes a sole voter leader without an election, which is where floors are checked. Such a replica now copies a peer's rows
   before it runs.

**Cost.** A cluster of one starts 2 s later after a reboot. If its configuration names a node that is not running, it waits for that node or for
`--vouch`, and its log says so. A node that is the store's only holder and has no catalog role does this at every start, since its disk's proof is
not known that early.

**Tests.** `MembershipTest#aDiskFromBeforeTheGroupGrewDoesNotServeAlone` and `WrongDiskIT#aCopyFromBeforeTheClusterGrewDoesNotServeAlone`.
