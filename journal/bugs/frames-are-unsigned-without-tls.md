# Without TLS, a message between nodes could be changed on its way

**Found by** a review of [the transport's design](../design/transport.md) (by a model).

**How it showed.** A relay between two transports changed a word in a call. The receiver handled the changed call. Damage that TCP's checksum misses would have been applied in the same way.

**Cause.** The handshake proved the secret, and later frames carried no proof.

**Fix.** Each direction of a connection has a key that is derived from the secret and both nonces. Each frame ends with 16 bytes of the JDK's HMAC-SHA256 of its number, kind, call id and payload.
A frame that fails the check is logged and ends the connection, so open calls fail as unknown and the link is dialled again. Connections with TLS are not signed twice.
The JDK's GMAC was not tried: it needs a new nonce and a new start for each frame.

**Cost.** It changes version 3 of the protocol, which no release has had. Without TLS, each end spends 0.65 ns a byte and 0.24 µs a frame on its I/O thread. That is one warm run of the HMAC alone, on a shared
machine with SHA instructions. With only the first compiler, as in the demo, it was 7 ns a byte and 3 µs a frame. The effect on a cluster's throughput was not measured.

**What is left.** Nothing is encrypted, and the clients' ports are not signed. A length that is damaged upwards is noticed only once that many bytes have come, and calls on that connection time out meanwhile.

**Tests.** `NettyTransportTest#aCallThatWasChangedOnTheWayIsNotDelivered` was expected to fail, and passes. `ConversationFuzzTest` damages, repeats and reflects a frame, and moves it to another connection.
