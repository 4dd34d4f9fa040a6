# `down` stops nothing if the directory was swapped under running nodes

**Found by** an independent tester (a model), on the fixes.

**How it showed.** A running cluster's directory was moved aside, and a backup was copied to its path. `down` on that path exited 0 and left every node running. Release 0.2.0 stopped them.

**Cause.** `NodeProcesses.isNode` goes by a node's working directory, so that it finds the nodes of a directory that was renamed.

**Fix.** Once `down` has stopped the directory's own nodes, it looks for processes that were started with its nodes' files by path. If any is left, it fails, and names each with its pid.
It does not stop them, since the directory that was moved away may be another cluster's. `down` on that directory stops them.

**Cost.** `down` also fails for a new cluster at the former path of one that still runs, after it has stopped the new one.

**Test.** `UpAndDownIT#downDoesNotSucceedWhileNodesRunOnADirectoryThatWasSwapped` was an expected failure.

## Still open: a relative path

An independent tester (a model), on the operator's tools, started a node by hand in the cluster's directory with `--config node1.properties`, and swapped the directory. `down` exited with 0, and the node served on.
Neither that process's arguments nor its working directory name the path any more. A busy port might be another cluster's, so the fix left to try is to ask the node at that port for its cluster's id. It was not tried.
`UpAndDownIT#norWhileOneRunsThatWasGivenARelativePath` is the expected failure.
