# Changing a peer address stopped commits

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** The tester edited one node's `peer-address` in every file and restarted the nodes in turn, as the manual says. Until a node was restarted it
dialled the old address, so the moved node stayed out, and every post got 429 while the next node was down.

**Cause.** A node dialled only the address that its file had at its start.

**Fix.** A node's greeting says where it listens. Where nothing accepts a connection at a peer's configured address, a link tries the one that the peer last gave.
That works in any order of restarts, and without the root group.

Falling back on the map's address looks simpler, and is dangerous. A copy of a cluster that is started on other ports has the original's addresses in its map, with the
same id and secret, and would dial the original while its own nodes were starting. Two nodes that both move in one round of restarts can still lose each other until both
are restarted, so the manual says to move one at a time.

**Cost.** One more field in the handshake.

**Test.** `NettyTransportTest#aPeerThatHasMovedIsFoundByThoseThatHaveItsOldAddress`.
