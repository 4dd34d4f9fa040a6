# A node on an old disk was elected by late answers, and acknowledged commits were lost

**Found by** the simulation, in one seed of 111,000, as a `NullPointerException` in `Feed.fill`. An independent tester (a model) then traced it, and showed the loss on real nodes.

**How it showed.** One node came back on an old disk, a peer's messages were 20 s late, and the third node was paused. The old disk won nearly every group, and 72 of 96 acknowledged rows vanished.
The exception came afterwards, when the whole follower confirmed entries that its new leader lacked.

**Cause.** The floor only kept a replica from sending a request for pre-votes. MicroRaft was a pre-candidate all the same, and took the answer to a request of the node's earlier life for a grant.
Nothing held the election itself to the floor.

**Wrong guess.** We had suspected a term that the node led twice. It cannot: recovery takes the highest term of the witnesses, and counts as a vote in it.

**Fix.**

- No vote or pre-vote reaches MicroRaft while the replica's log is below its floor.
- Each request has a ticket for its sender's life and its term, and a reply that repeats any other is dropped. So is one that confirms entries beyond the leader's log.
- A sole voter leads with no election. A replica below its floor could become one by catching up on an old change of members, so it now goes back to recovery. This was found by reading. `MembershipTest#aSoleVoterThatMayHaveForgottenEntriesDoesNotLeadAlone` starts a replica in that state, but no test leads a running one into it.

**The other messages**, by reading:

| message | why a late one does no harm |
|---|---|
| Probes, copies, forwarded requests, heartbeats and all of the store's requests | They are calls. A reply is matched on its connection, on each leg of a detour too, and a connection ends with either process. |
| An acknowledgement or vote from its sender's earlier life | Its receiver is a witness to the sender's recovery, so the floor and the term cover it. If the receiver was not heard, the others have left its term. |
| An invitation to take over | It counts only for exactly the receiver's own log, and that is held to the floor. |
| News of a full disk, usage, and offers of work | They decide nothing about what is stored. |

Vouching for a running replica can lower its floor. That loses nothing if the operator's word is true, and a disk that is known to be old is refused.

**Cost.** Ten bytes in each Raft message, and a new version of the messages. It was not timed.

**Tests.** The simulation has two new faults, `RESTART_AMID_LATE_MESSAGES` and `LATE_VOTES_FOR_OLD_DISK`, and delivers a message to whichever process runs when it arrives.
`PlantedBugsTest` takes the two checks out again, as `IS_ELECTED_BY_ANSWERS_TO_AN_EARLIER_LIFE`, and the build's seeds must then report the loss.
