# `down` exited with 0 while a node with a relative `--config` still ran

**Found by** an earlier review.

**How it showed.** The node had been started by hand, and a copy had then taken the place of its directory.

**Cause.** `down` knew such a node only by the absolute path in its arguments.

**Fix.** It also names a node whose relative path leads to a file with this cluster's secret. Asking the port for the cluster's id would miss a node that hangs.

**What it costs.** Nothing. It needs `/proc`.

**Test.** `UpAndDownIT#norWhileOneRunsThatWasGivenARelativePath`, which was expected to fail until now.
