# A damaged length in one frame stalls a connection between nodes

## Who found it
An independent tester (a model), on the fixes.

## How it showed
Three nodes without TLS talked through a relay, which flipped one bit in the length of one commit on its way to the leader. Every later commit to that table through the sending node got 500 for the 36 seconds that the tester
waited, and the node's health check still answered 200. That happened in both of two tries. With the bit flipped in the payload instead, the connection ended and the next commit landed within 0.1 seconds.

## The cause
A frame's signature comes last, so `FrameParser` believes the length, of up to 64 MiB, before anything is checked. It takes later frames as that frame's payload. Each read counts as a sign of life, and a
heartbeat answers it, so neither end gives the other up. By the code, the stall lasts until that many bytes have come. Its full length was not measured.

## The fix
Without TLS, a signed frame repeats its length in the first four bytes of its payload, and the reader compares the two as soon as it has them. The header itself is unchanged, so a node of an
earlier release is still told that its version differs. The repeat is not keyed: it guards against damage, and whoever can rewrite both lengths can also stop the traffic.

## The test
`ConversationFuzzTest#aMessageWhoseLengthWasRaisedEndsTheConnection` was an expected failure before the fix.

## The cost
Four bytes a frame. No time was measured.
