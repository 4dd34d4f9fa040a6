# A node that had lacked descriptors never dialled its peer again

**Fixed.** An independent tester (a model) found it.

**How it showed.** One tenant's connections used up a node's descriptors while a peer restarted. Long after they had gone, `status` still showed `link cut`. When the third node was killed, the two healthy ones refused every commit.

**Cause.** A dial that gets no socket has a stand-in channel, whose `close` throws. That ended the link's thread. Nothing kept descriptors back either: the ports' bounds add up to about 49,000 connections.

**Fix.** A link survives whatever a dial throws, and a dial that fails in any way marks the link as down. [Clients are kept from the last eighth of the descriptors](../design/descriptors.md).

**The same mistake elsewhere.** An executor cancels a periodic task at its first exception, in silence. By reading, that could end the watch for cut links, the closing of unused links and the check of suspensions.
The comparison of clocks and the survey of queries had no guard, and most other loops let an `Error` through, which is how a want of descriptors can show. None of these was seen to happen.
Periodic tasks now all go through `Repeats`, and the loops catch errors too.

**Result.** In the tester's script the node used 3,585 of its 4,096 descriptors, no link stayed cut, and two nodes served when the third was killed.

**Cost.** At the limit, clients' connections are closed sooner than they would have failed.

**Tests.** `NettyTransportTest#aNodeThatHadNoDescriptorsDialsAgainOnceItHas`, `FewDescriptorsTest`, `RepeatsTest`, and `LayeringTest#aNodesPeriodicTasksAllGoThroughRepeats`.
