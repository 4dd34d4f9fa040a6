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

## Still open: what addresses cannot tell

A reader (a model) suspected that a node which was moved as the manual says can be taken for a copy. That holds if its file names no other node, or if it moves with an empty disk, since it then cannot show that another node has stayed.
A peer that its file does not name refuses it, and says why, until that peer's file or map has the new address. The manual now asks for the step that avoids this.

| option | why not |
|---|---|
| Hear a caller whose files are [no copy](two-rebuilds-issue-the-same-ids.md) | A cloned volume passes that check, and would reach the original again. |
| Let a node with an empty disk pass | The runbook gives a copy's workers empty directories. |
| Refuse every caller that the receiver does not know | A node that was away while its peers were replaced learns its map from just such callers, and so does an empty one. |

We rejected these by reasoning, and changed no code. `CopiedNodeTest` has expected failures for both moves, and for both receivers that do not know the caller.
`ClusterServiceTest#aCopySendsNoClientToTheOriginalOfANodeThatWasNotStarted` is one for the client addresses.

## Removed callers, and receivers that are starting

**Fix.** A node now reads its stored map before it dials anyone, and until then refuses every caller that may be a copy. The map also keeps the last address of each removed node, so its copy is refused like any other.

The first attempt refused every such caller with a removed id. `MembershipIT` failed on it, because a node that was removed while it was dead could no longer learn of that.

**Cost.** One more field in the map.

**Tests.** `CopiedNodeTest#aCopyIsNotHeardByAnOriginalThatHasRemovedItOrIsStillJoining` replaces the two expected failures. `#aRemovedNodeIsHeardFromItsLastAddressOrByOneThatItsFileNames` guards the ordinary removal.
We did not start a copy on real nodes.

**Still open.** A receiver that knows no address for the caller hears it, as when its disk is empty, or an earlier release removed that node. `#aCopyIsNotHeardByAnOriginalThatNeverKnewItsId` is expected to fail. The moves and the client addresses are as they were.

## Addresses that nobody has confirmed

A new cluster id for a recognised copy was the fix left to try, and it cannot work. A node with an empty disk has no id yet, so it hears a caller of any cluster, as `CopiedNodeTest#anUnknownMemberOfAnyClusterIsHeardAtAConfirmedAddress` shows.
The copy's map would also keep the original's client addresses.

**Fix.** When a node announces a new peer address, the map marks every other node as unconfirmed, and each node that runs clears its own mark within a second. In a copy, the nodes that were not started stay marked for good.
Clients are not given a marked node's addresses. A caller that has a marked address from its map alone says so, and the receiver then hears it only if it knows that caller at its present address.

**Cost.** The map and the handshake gain a field each. A node that was down while another moved is not called back by members that it has never heard of, unless one of the two files names the other node.
The operator's list of nodes still shows a marked node's last addresses, as unreachable.

**Tests.** `CopiedNodeTest#aCopyIsNotHeardByAnOriginalThatNeverKnewItsId` and `ClusterServiceTest#aCopySendsNoClientToTheOriginalOfANodeThatWasNotStarted` were expected to fail. The first now gives the caller the marks.
The second now reads the list that the gateway gives to clients, since the map keeps the address for a node that is merely down.
