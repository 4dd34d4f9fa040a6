# A copy on addresses of its own changed the original's map

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A cluster had gained a fourth node, which the first three files did not name. A cold copy was started beside it with new addresses in every file and the same secret.
The live map then gave the copy's URLs for three nodes.

**Cause.** The copy's nodes dialled the fourth node at the address in their stored map, which was the live one's. Id and secret matched, so every service was open to them, the store's too.

**Fix.** A caller says in its greeting that it has the address from its map alone. The other end then refuses it, if it knows that node only at other addresses, by its file and by its map.
A node that has moved while another in its file has stayed is no copy, and does not say so. Without that exception it could not reach a root leader that its file does not name, to announce its move.

Refusing a caller only while its twin is connected looks simpler, and fails whenever the twin is down or the receiver has just started.

**What it does not cover.** The receiver must know the caller's id, so a node that the original has since removed is still heard. So is any that the receiver's file does not name, until the receiver has read its map.
A copy's map also keeps the original's client addresses for a node that is not started. The manual therefore asks for another secret too, as the runbook did.

**Cost.** One more field in the handshake. If all the nodes in a file move at once, a peer that it does not name hears them only once its own file or map has their new addresses.

**Tests.** `NettyTransportTest#aCopyIsNotHeardByAnOriginalThatOnlyItsMapNames` and `#aNodeThatMovedAloneIsHeardByAPeerThatOnlyItsMapNames`.
