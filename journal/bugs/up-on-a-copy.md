# `up` on a copy reported the original as its own

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** `up --dir COPY`, on a copy of a local cluster that was running, exited with 0. `tenant create --dir COPY` then changed the original.

**Cause.** `up` asked the nodes' ports whether they were ready before its own processes had failed to bind them. The original answered, to the same token. A
cluster's id cannot help, since a copy has the same one.

**Fix.** `up` starts a node only once that node's port is free, and fails with the port's name after 5 s. The wait is for a process that was killed a moment ago.
It checks every port before it starts any node, since a copy's node could otherwise take the place of one that is down.

That left the other commands, which went to the addresses in the copy's `cluster.json`, so `table drop --dir COPY` dropped the real table. Comparing the
directories in that file with `--dir` would not do: a failed `up` rewrites them, and the original reaches its copy just as well when that one has the ports.
A command now looks for a node's process whose configuration is in its directory, and exits with 4 if there is none. Probing the data directory's lock was
rejected, because the probe could make a starting node fail.

**Cost.** A busy port is reported 5 s later. With every node down, a command with `--dir` no longer waits for `--timeout`. One that cannot see the nodes' processes, as from another container, needs `--url`.

**Test.** `UpAndDownIT#aCopyIsNotUpWhileTheOriginalHasItsPorts`, which failed at its first `tenant create` before the second fix.
