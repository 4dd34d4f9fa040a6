# A node without the store role gave engines a dead S3 address

**Found by** an independent tester (a model), on four nodes with split roles.

**How it showed.** Thirty seconds after the first node was killed, a healthy node with the roles `catalog,worker` still named it as `s3.endpoint`.
Every new PyIceberg session through that node failed.

**Cause.** A node that was no store chose the first store in the cluster map, alive or not. Engines use only that one address.

**Fix.** Every node serves S3, so it now gives its own address. The store nodes follow for the Java client, with those that it cannot reach last.
A draining node gives a reachable, active one. Choosing a connected store node would save a hop, but a node that is paused, starting or stopping
looks connected while its S3 port does not answer.

**Test.** `RolesIT`.
