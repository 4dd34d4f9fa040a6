# Confirming a read without a clock

## The problem

A reader that asks for the head, takes a pin, lists three ranges and releases the pin caused 13 reads of its shard, and cost 25 ms of CPU in a profile of the mixed load.
Each read waited for a round of heartbeats, and so crossed the leader's Raft thread twice and a follower's once.

## Why there is no lease

The plan was a leader's lease: followers promise not to vote for 200 ms, and the leader reads alone for a little less. We worked through the faults, and did not build it.

| fault | can a lease be made safe? |
|---|---|
| The leader's process is paused | Yes. The monotonic clock runs on, and the lease is checked after the read has arrived. |
| The wall clock is stepped | Yes. It is not used. |
| Leadership is handed over | Yes, if the leader gives up its lease before it invites a successor. |
| A voter restarts, or runs 0.5.0 | Yes, if it refuses votes for one lease after its start, and only behind the level. |
| **The leader's virtual machine is paused** | **No.** A hypervisor may stop the guest's clocks with it, as for a snapshot. The leader wakes with the rest of its lease, and a client's request may be the first thing that it sees. |

Nothing inside such a guest shows that time has passed. A pause may cost time but never a right answer, so that last row decides it. This is reasoning, and we did not pause a real machine.

## What we did

**A voter seconds the read that it forwards.** A heartbeat's answer says only that its sender was still in the leader's term at some moment after the read began. A voter that
forwards the read can say just that in the request. Among three voters, it and the leader are a majority, so the leader goes from the socket straight to the rows. A sole voter does the same for every read.
A late or repeated request stays correct, since the word is about the read that carries it.

| the read arrives at | messages between nodes, before | after |
|---|---|---|
| a follower, among three voters | 4 | 2 |
| the leader | 2, shared by the reads that wait together | the same |
| a node without a replica, or any node among five voters | 4 or more | the same |

**A listing is one read.** It used to find the pin, read the head to choose the filter's schema, list the files, and read the head again. Each head was followed by a read of the snapshot if the table had moved on.
That is four to six reads. The shard now checks the pin as it lists, and names the definition that reads the page. The gateway takes the filter's schema from its cache, and lists again only if the page shows that to be wrong.
So the reader's 13 or more reads are now 4, one for each request that reads. `HistoryRoutesTest` counts a listing's.

## What the simulation shows

`PlantedBugsTest` plants a leader that takes a second for given, and the checker reports a stale read. We also planted one that takes two of five voters for a majority, and **300 seeds missed it.** That needs a split
which leaves the old leader with one follower, and a read through that follower within the second before either gives up. `SecondedReadTest` therefore scripts the five voters, and the node without a vote.

## What stands in the way

A read that arrives at its leader still waits for one round trip. Without a clock that cannot be avoided. We did not time either change by itself.
