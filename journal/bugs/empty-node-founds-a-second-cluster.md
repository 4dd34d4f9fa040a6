# Empty nodes found a second cluster while the real members are down (open)

**Found by** a review (by a model) of [the fix that gave clusters an id](another-clusters-directory.md).

**How it shows.** A cluster has three nodes, and the first one's configuration names only itself. All stop, and the first starts on an empty disk. It founds a new, empty cluster.
The real members refuse it, since its id differs. But a tenant that is created there is lost when the node is emptied again to rejoin.

**Cause, and why no node can fix it.** The node has an empty disk, a file that names only empty nodes, and no caller. That is all that it has at a first start, when it must found a cluster.
Only a separate command for founding would tell the two apart, and every script that starts a new cluster would have to change. A file that names all the members makes the node wait for them.

We looked again for anything that could differ between the two starts.

| source | why it cannot serve |
|---|---|
| The disk and the file | They are the same, byte for byte. |
| The other members | They are down, and the node has no address for them. A longer wait only moves the moment at which they must be up, and delays every first start. |
| The machine's memory, which records that this node ran with this secret | A reboot or a new machine clears it, and those are the usual reasons for an empty disk. It would also refuse anyone who deletes a trial cluster and starts over. |

**Test.** `ClusterServiceTest#anEmptyNodeFoundsNoOtherClusterWhileTheMembersThatItsConfigurationLeavesOutAreDown` is expected to fail.
