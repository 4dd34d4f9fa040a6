# Empty nodes founded a second cluster while the real members were down

**Found by** a review (by a model) of [the fix that gave clusters an id](another-clusters-directory.md).

**How it showed.** A cluster has three nodes, and the first one's configuration names only itself. All stop, and the first starts on an empty disk. It founded a new, empty cluster.
The real members refused it, since its id differed. But a tenant that was created there was lost when the node was emptied again to rejoin.

**Cause.** The node had an empty disk, a file that named only empty nodes, and no caller. That was all that it had at a first start too. We first left it so, because scripts that start a cluster would have to change.

**Fix.** A node founds a cluster only if its data directory has the file `new-cluster`, which it deletes once it belongs to one. `up` writes the file when it first configures a cluster, and `deploy/` has a unit that does.
An option or a setting was rejected, since it would stay in the service's files and still be there on the day that the disk is lost.

A configuration that lists three or more catalog nodes, and names a directory that does not exist, counts as the same request. So the usual way to start a cluster by hand still works. One or two lost disks can found nothing by it.
Three nodes that all lose the directory itself, and name only each other, still can. Under `deploy/` they cannot, since systemd makes the directory.

**Cost.** A script that starts one or two nodes with `tallyhouse node`, or that makes the directories first, must create the file.

**Tests.** `ClusterServiceTest#anEmptyNodeFoundsNoOtherClusterWhileTheMembersThatItsConfigurationLeavesOutAreDown` was expected to fail, and now passes.
`WrongDiskIT#aTokenIsWorthlessInAClusterThatWasFoundedAgainWithTheSameSecret` sees a real node wait for the file, and then delete it.
