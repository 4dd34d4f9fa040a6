# A group that had lost every disk was founded again

**Found by** two independent testers (models), on the operator's tools.

**How it showed.** In a cluster of four, three disks were lost. The root and the shard that were on just those started again, empty and healthy. The tenants' registry
then issued old ids, so new tenants reached old tenants' tables.

**Cause.** A group is founded when all its nodes say that they never held it, which empty disks do say. The first map calls every shard open before any has run, so the map could not tell.

**Fix.** Once every first shard has a leader, the root group commits that the cluster is established. No node with such a map founds the root or an open shard. A group with no
rows left reports a stoppage. `rebuild` starts it from nothing with an ordinary rebuild's entry, so its ids jump. That entry is synced before the empty rows are made, so a crash cannot leave them without it.

A cluster that loses all of a group's disks within about half a second of its first start is not covered. Neither is a store whose nodes, all without the catalog role, lose every disk: it starts again empty, and `check` names the missing files.

**Cost.** One more version of the map, just after founding or an upgrade.

**Test.** `ClusterServiceTest#aGroupThatHasLostEveryDiskStaysStoppedUntilItIsRebuiltFromNothing`.
