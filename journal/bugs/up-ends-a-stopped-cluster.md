# `up` ended the nodes that a cure needs

**Found by** a review of the operator's tools (by a model).

**How it showed.** With a stopped shard, `up` said nothing for three minutes and then ended its nodes, so `rebuild` had to be run from a second terminal. `up`, `down` and
`new-admin-token` also ignored `TALLYHOUSE_DIR`.

**Cause.** `up` treated a cluster that does not serve like a node that does not start. The three commands each had their own `--dir`.

**Fix.** It stops nodes only if one fails to start. Once the cluster has reported a stoppage for 20 s while a shard has no leader, it prints that, with its cure, and exits with 1. The three share one option.

**A first try** failed on any stoppage. `OperatorIT` showed that to be wrong, since a cluster serves while only its root is stopped.

**Cost.** `up` no longer waits three minutes for a cure from another terminal; run it again afterwards.

**Tests.** `UpAndDownIT#upLeavesAStoppedClusterRunningForItsCure`, which also covers the exit code 4 of `check`, and `#oneNodeIsACluster`.
