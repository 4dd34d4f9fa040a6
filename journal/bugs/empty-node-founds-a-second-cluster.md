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

## Missing directories still did

**Found by** an independent tester (a model). Nodes whose directories were missing, as when no volume is mounted after a power cut, founded a second cluster untold.

**Fix.** A configuration asks for a cluster only once. Each node leaves `FILE.started` beside it, and asks only if it has just made that file and the machine's memory has no record of the node either.

**What no rule can cover.** Scripts for 0.4.0 write three configurations and start three nodes, with no directories. Rebooted machines that have lost everything but their configurations show a node exactly the same bytes.
So one of the two must go: such scripts, or safety in that case. We kept the scripts. The files in `deploy/` are safe in that case too, since systemd makes the directory.

**Cost.** Nodes whose configurations are in a read-only folder, or that are started afresh with used configurations, need `new-cluster`.

**Test.** `WrongDiskIT#nodesWhoseDirectoriesAreAllMissingFoundNothing`.

## A configuration from before the boot

**Found by** a developer (a model), from the code. Nodes with no directories and no marks still founded a cluster after a reboot, as when a machine starts from an image that has its configuration.

**Fix.** The bytes are the same as at a first start, but the file's date is not. A script writes its configurations and starts the nodes within one boot. So a file that is older than the boot no longer asks for a cluster.

**What is left.** Wiped machines whose configurations are written anew after the boot take exactly the steps of such a script. The scripts write the files themselves and run only `tallyhouse node`, so none of our commands could leave a permission for them.
Only breaking those scripts would close that case.

**Cost.** A first start needs `new-cluster` if the machine was rebooted after its file was written, or the file was copied with an older date. The node's log says so.

## Only an order founds a cluster

**Problem.** Three rules in turn had guessed whether an empty node was new: a missing directory, the mark `FILE.started`, and the file's date against the boot time. Each left a case open, and the last one cannot be closed, since a first start and a wiped machine show the same bytes.

**Fix.** All three are deleted, and only `new-cluster` founds a cluster. We gave up the scripts that the guesses had been kept for. One that lacks the order now waits and logs what to do, while a wrong guess lost data.
The order cannot found twice. It lives in the data directory, so it is lost with the disk, and a node that belongs to a cluster deletes it at every start.

**Cost.** A script that starts three new nodes by hand needs one more line. `up` and `deploy/` already gave the order.

**Test.** `WrongDiskIT#nodesWhoseDirectoriesAreAllMissingFoundNothing` now also writes the configurations anew. It replaces the unit tests of the guesses.
