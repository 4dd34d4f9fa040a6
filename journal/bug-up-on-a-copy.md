# `up` on a copy reported the original as its own

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** `up --dir COPY`, on a copy of a local cluster that was running, exited with 0. `tenant create --dir COPY` then changed the original.

**Cause.** `up` asked the nodes' ports whether they were ready before its own processes had failed to bind them. The original answered, to the same token. A
cluster's id cannot help, since a copy has the same one.

**Fix.** `up` starts a node only once that node's port is free, and fails with the port's name after 5 s. The wait is for a process that was killed a moment ago.
A command with `--dir COPY` still goes to the addresses in the copy's `cluster.json`.

**Cost.** A busy port is reported 5 s later.

**Test.** `UpAndDownIT#aCopyIsNotUpWhileTheOriginalHasItsPorts`.
