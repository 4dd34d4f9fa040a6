# Without TLS, a message between nodes can be changed on its way (open)

**Found by** a review of [the transport's design](transport.md) (by a model).

**How it shows.** A relay between two transports changes a word in a call. The receiver handles the changed call.

**Cause.** The handshake proves the secret, and later frames carry no proof.

**Why it is not fixed.** Signing each frame would build half of TLS again, on the path of every commit and upload, while tokens and rows would still cross the other ports in the clear. We did not try it.
TLS closes the gap, and a node without it listens beyond loopback only if it is told to.

**Test.** `NettyTransportTest#aCallThatWasChangedOnTheWayIsNotDelivered` is expected to fail.
