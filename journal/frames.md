# Batching by pair of nodes

## The problem

On nine machines at `peak`, a node leads 8 groups and 1,111 commits a second. Each group had one entry in flight, and sent it to both
followers by itself. A packet costs about 0.13 ms of CPU in those machines' tunnels, and waking a thread costs more than what the thread
then does, so we counted packets, syncs and wake-ups.

We had no quiet machine, so we used two throwaway programs.

- **A model** runs the real `replication` module on a virtual clock: nine nodes on a ring, 72 groups, Poisson arrivals, a round trip of
  1.8 ms and a sync of 0.3 ms. One sync in 100 takes 1 ms more on average, and one wake-up in 300 waits for up to 4 ms. Code takes no
  time there. It counts writes to sockets, and times a command from its leader's queue to its answer, so without the client's round trip.
- **A loop** runs three nodes in one process on real sockets, in a network namespace of their own, and reads the kernel's counts.

What they showed of the old code:

- No message only carried a commit index, and groups' heartbeats already shared packets. We had expected to gain there.
- A commit made 3.8 messages in 3.3 writes, and 1.9 syncs.
- **TCP answered nearly every write with a packet of its own.** Appends went on the connection that the leader had dialled, and
  their answers on the one that the follower had dialled. Linux delays an acknowledgement only where it has seen data go back.
- A command found its group's entry in flight about 3 times in 10, and then waited for up to a round trip and a sync.

## What can be had

With Poisson arrivals at rate r, a link that sends at most once every g sends 1 / (g + e^(-rg) / r) times a second. At 1,111 a second and
g = 0.5 ms, that is 12% fewer writes; halving them takes 1.7 ms. **So on nine machines a wait of a fraction of a millisecond cannot batch much,**
however many groups share it. That was our first wrong guess. It pays on few machines, where a link sees several commands a millisecond.
What is left is to send less: a majority needs only one of two followers, and the leader's own sync is needed only when that one answers.

## What we built

| change | how |
|---|---|
| Rounds | All groups that a node leads make their entries together. A round starts at once, unless the last is under 0.5 ms old and unanswered. So a lone client never waits, even on loopback. |
| Several in flight | Up to three entries a group, and 32 appends or 1 MiB a follower. A refusal or 100 ms of silence goes back to one at a time. |
| Spares | News goes at once to the followers that a majority needs, and to the others at most every 3 ms. A spare that answers first takes the place. The ranking is the node's, so all groups pick the same peer. |
| No wake-up for the leader's sync | The leader looks at its log when a follower answers. It asks to be woken only if the sync is not over. |
| The leader's sync rides along | If the node has synced as a follower within half an answer's time, it expects to do so again. Otherwise, or once the answer is here, it syncs at once. |
| One connection both ways | Raft's messages use the connection that the lesser id dialled. The handshake carries an id of the process, so that a clone of a node cannot draw its messages by dialling. |

In the model, at 10,000 commits a second, for each commit:

| | writes | syncs | Raft's wake-ups | p50 | p99 | p99.9 |
|---|---|---|---|---|---|---|
| before | 3.33 | 1.86 | 4.70 | 2.48 | 5.80 | 7.52 |
| several in flight and the leader's sync, with no gaps | 3.51 | 1.52 | 4.58 | 2.39 | 4.99 | 6.14 |
| and rounds of 0.5 ms | 3.27 | 1.51 | 4.44 | 2.47 | 5.28 | 6.41 |
| or spares at 3 ms | 2.43 | 1.22 | 3.92 | 2.46 | 5.23 | 6.45 |
| **both, the default** | **2.31** | **1.20** | **3.82** | **2.55** | **5.26** | **6.47** |
| rounds of 1 ms | 1.96 | 1.02 | 3.41 | 2.82 | 5.44 | 7.13 |
| spares at 6 ms | 2.00 | 1.14 | 3.43 | 2.55 | 5.54 | 6.70 |
| rounds of 1.5 ms, and spares at 6 | 1.39 | 0.81 | 2.61 | 3.11 | 6.00 | 7.28 |

The rows are `replication.round-gap-us` and `replication.spare-gap-us`; 1 turns either off. The model's tail is mostly the waits that we put
into it, so only real machines can say what spares cost there. When the chosen follower stalls, a commit takes up to 3 ms more than it would
on the better of two.

## MicroRaft stays, but no longer sends

A core of our own would have been about 600 lines, and would have replaced as many of adapter. But the recovery rules were tuned against MicroRaft's
elections over hundreds of thousands of seeds, and nothing that we wanted touches elections or the commit rule. Only its sending was in the way:
one append in flight, to every follower alike. MicroRaft sends a follower nothing until its last append is answered, so we never let it see
that answer, nor run its timer for resending. `Feed` makes the appends, and MicroRaft still judges them and their answers. That also removed three
of our patches: for its slow search after a mismatch, for its empty append after each commit, and for an entry stranded behind a read.

Recovery needs a follower's log to record that a change of members was committed. So around a change, a group still has one entry in flight.

## Idle nodes

Each of nine services has two connections to each peer, and each end sent a heartbeat a second, which TCP acknowledged: 36 packets a second from a node
to every peer, or 936 among 27. Now one connection a peer has constant heartbeats, and its end closes the others. Those are checked only after they have
carried something, and otherwise every 20 s. Trusting the one connection alone would have been simpler, but a path can fail for a single connection.

## Not built

| option | why not |
|---|---|
| The store's messages in Raft's packets | They can share one only by waiting for it. The store now sends a small upload to one other node, and the third copies many to a message, so by the formula above 0.5 ms of waiting each way would save about one packet a write. It would also run the store's handlers, which read its index, on the Raft thread. |
| Spares only when a commit is late | It would save about 0.5 writes a commit. But lateness shows only after 3 ms, and on a timer, so a stall would cost 3 ms more than it does now. |
| Acknowledging from the log's thread | Netty writes to a socket only on its own thread. |
| Fewer, larger groups | Rounds already share the packets and syncs. A group's commands are applied one after another, so fewer groups would lower the highest rate. |
