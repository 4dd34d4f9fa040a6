# A link that dropped only large packets got no lasting detour

**Found by** an independent tester (a model), who dropped the packets of over 1,400 bytes between two nodes.

**How it showed.** Writers at the ends of that link waited for up to 10.9 s of an 18 s fault, and got 500s.

**Cause.** A connection stalls for good at its first large packet. The pings that decide on a detour were small, and had a connection of their own, so they went on being answered.
A detour also ended with a new handshake, which is small too.

**Fix.** A ping and its answer each carry 9,000 bytes. After a ping has failed, the detour ends only once another has succeeded.

**Cost.** A node that has open calls to a peer sends it up to 60 KB of pings a second, and gets as much back. While the fault lasts, the direct connections are made anew about once a second.

**Test.** Both cases of `LargePacketsTest` failed before the fix. The tester's case now passes on real nodes: in three faults the longest wait was 2.1 s, and no commit failed.
