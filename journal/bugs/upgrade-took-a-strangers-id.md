# At an upgrade, the healthy nodes joined a stranger's cluster

**Found by** an independent tester (a model), on the fixes to replication and the store.

**How it showed.** At the upgrade, one node of three was started on the directory of another cluster, which was on the new release already. The two healthy nodes took
that cluster's id for good, and replaced their rows with the stranger's. Putting the right directory back cured nothing.

The same tester brought back a backup from before the upgrade, while a worker kept its directory. The restored nodes took the worker's map, which was ahead of
their root group's, and the map could never be changed again.

**Cause.** [The cluster's id](another-clusters-directory.md) guarded against a stranger of an earlier release, but not against a newer one. A node with no id believed any
map that had one, and a replica with older rows took any newer rows for the chosen ones.

**Fix.** There are three parts.

- A node whose map has no id takes one only from its root group, which it asks twice a second, and only in a map that accounts for all the nodes that it knows. The second condition
  stops a stranger from a cluster of one, which leads a root group by itself.
- Two replicas must share a member's incarnation if the rows of either are from an earlier release.
- Two stores do not serve each other while only one of their nodes has an id.

I considered deriving an upgraded cluster's id from its secret, which needs no agreement. Clusters that share a secret would then share an id for ever.

**Cost.** When an upgraded cluster draws its id, calls between stores may be refused for about half a second; this was not measured. Three nodes must be started on an empty directory: one that
misses the upgrade and returns after all of the root group has moved, one that returns after all of a group's members were replaced, and a worker that outlives a restore from before the upgrade.
The last exits and says that it is of another cluster.

**A stranger in the place of a member that does not vote** was still heard between the choice of the rows and the arrival of the id, and its members showed the voters to be removed. A replica that was
upgraded now keeps to the rule of a shared member until its node restarts. `UpgradeTest#aStrangerInThePlaceOfAMemberThatIsOutCostsTheOthersNothing` shows it.

**What is left.** This was found by reading, and not tried. Most of a root group's nodes on one stranger's directories still pass for the cluster.

**Tests.** `MapKeeperTest`, `UnknownClusterTest` and `UpgradeTest#theDiskOfAnotherClusterCostsTheOthersNothing`.
The tester's case of the backup expects the worker to go on with its directory, which the runbook now says to empty. It passes with that step.
