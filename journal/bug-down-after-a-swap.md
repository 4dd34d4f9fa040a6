# `down` stops nothing if the directory was swapped under running nodes

**Found by** an independent tester (a model), on the fixes.

**How it showed.** A running cluster's directory was moved aside, and a backup was copied to its path. `down` on that path exited 0 and left every node running. Release 0.2.0 stopped them.

**Cause.** `NodeProcesses.isNode` goes by a node's working directory, so that it finds the nodes of a directory that was renamed.

**Fix.** None yet. Accepting the configured path as well was considered and not tried: `down` on a new cluster at the old path would then stop the moved cluster's nodes.
`down` on the directory that was moved aside does stop them.

**Test.** `UpAndDownIT#downDoesNotSucceedWhileNodesRunOnADirectoryThatWasSwapped`, which is expected to fail.
