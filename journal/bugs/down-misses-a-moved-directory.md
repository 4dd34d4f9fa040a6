# `down` stopped nothing after the directory was moved

**Found by** a reader (a model).

**How it showed.** A running local cluster's directory was renamed with `mv`. `down --dir` with the new name exited with 0, and the nodes ran on.

**Cause.** Nodes were found by the path of their configuration on the command line, which still had the old name.

**Fix.** `up` marks the processes that it starts, and those are found by their working directory, which follows a rename. A node that was started by hand is still found by its path, since it may run anywhere.

**Limits.** This needs `/proc`. A move to another file system is a copy and a deletion, and is not followed.

**Test.** `UpAndDownIT#downFindsTheNodesOfADirectoryThatWasMoved` failed without the fix.
