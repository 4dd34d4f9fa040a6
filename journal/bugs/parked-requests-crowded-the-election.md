# Parked requests all retried on the thread that must elect

**Fixed.** An independent reader (a model) found it in the code. It was not measured on a cluster, before or after.

**How it would show.** Every request that waited for a leader was tried again each 10 ms, on the node's one Raft thread. The 850 commits that gather in half a second at 5,000 writes a second make 85,000 attempts a second there. A late tick of that thread lengthens the leader timeout.

**Cause.** Each request searched for the leader by itself.

**Fix.** Four of a group's requests look every 10 ms. The others follow, on another thread, once any has had an answer, and otherwise four times a second so that they can give up. For 1,000 requests that is 384 attempts a second on the Raft thread, where it was 100,000.

**Cost.** Most of a crowd reaches a new leader 10 ms later, and gives up as much as 250 ms later.

**Test.** `ParkedRequestsTest`.
