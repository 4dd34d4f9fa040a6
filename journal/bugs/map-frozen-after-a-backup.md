# A worker that outlived a restore froze the cluster map

**Found by** an independent tester (a model) [at an upgrade](upgrade-took-a-strangers-id.md). A review then suspected it of any restore, and a test confirmed that.

**How it showed.** A backup was brought back after a reboot, and a worker kept its directory, with a later map. Every change to the cluster then failed with "other changes to the cluster kept overtaking this one".

**Cause.** The nodes take any later map from a peer, and edit the map that they hold. The root group takes only the version after its own.

**Fix.** A node that finds the root group behind its own map offers that map, and the root takes it if it has the same cluster id. A rebuilt root already does so. Refusing the worker's map would have been better
for the restored disks, but a node cannot tell it from one that it has only missed. So the runbook still says to empty the worker.

**Cost.** A new command of the root group.

**Test.** `ClusterServiceTest#aWorkersMapThatOutlivesARestoredBackupDoesNotFreezeTheMap`.
