# Changing the certificate authority stopped SQL

**Found by** an independent tester (a model), on the operator's tools. After the change that the manual describes, with no restart, no statement ran once the old connections had gone idle. `status` passed.

**Cause.** A worker calls its own node through the Java client, whose trust was read from `tls.ca` once, at the start. The ports reloaded theirs.

**Fix.** That client asks the node for the authorities in use at each new connection. Reading the file itself was rejected: a node keeps its old files when the new ones do not work, and the client must agree with it.

**Cost.** The authorities are parsed for each of the worker's new connections. It was not timed.

**Test.** `NewAuthorityIT`.
