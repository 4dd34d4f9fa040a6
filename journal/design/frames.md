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
- **TCP added packets of its own.** Appends went on the connection that the leader had dialled, and
  their answers on the one that the follower had dialled. Linux delays an acknowledgement only where it has seen data go back.
- By arithmetic, a command found its group's entry in flight about 3 times in 10, and then waited for up to a round trip and a sync.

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

On three nodes a link is busier, and rounds do more. On loopback they cost some of the tail, since a spare is then many syncs behind:

| model, before and after | writes | syncs | p50 | p99 |
|---|---|---|---|---|
| 24 groups, 10,000/s, 1.8 ms apart | 1.86, 1.31 | 0.80, 0.58 | 3.34, 2.71 | 6.65, 5.64 |
| 24 groups, 30,000/s, 0.1 ms apart, a tenth of the waits | 1.57, 0.46 | 0.32, 0.25 | 0.88, 1.00 | 1.78, 2.49 |
| one group, 20,000/s, 1.8 ms apart | 0.09, 0.17 | 0.06, 0.14 | 3.56, 2.81 | 5.53, 5.57 |

The loop, at a node's rate at `peak`, with 0.85 ms added to each message and the log on tmpfs, two runs each on a busy machine:

| for each commit | packets, with TCP's own | syncs | wake-ups | CPU of the Raft and log threads, µs |
|---|---|---|---|---|
| before | 4.7, 4.6 | 2.3, 2.3 | 7.0, 6.7 | 331, 305 |
| after | 2.8, 2.3 | 1.4, 1.2 | 5.3, 3.9 | 290, 269 |

The CPU fell less than the counts, and by little more than that machine's noise. It includes the timers that add the delay. The busier the machine, the more
both versions batch, and the second run after the change met the busiest.

## On nine machines

These are single runs of whole writes at `peak`, in the steady state. The second has the rounds, the spares and Raft's one connection, but also changes to the store,
the rows and maintenance, so it does not show ours alone. It lacks the next two sections' changes, which have not been timed there. Neither have other gaps.

| | CPU a write, ms | packets | commit p99, ms | Raft and log threads, ms a write |
|---|---|---|---|---|
| `d4018a7` | 4.41 | 11.3 | 84 | 0.29 |
| `5465721` | 3.44 | 9.0 | 28 | about 0.39, by their share of a profile |

So **the Raft and log threads did not get cheaper there.** The first run's machines were full, and full machines batch by themselves; a group now also makes more
and smaller entries. We have not told these two apart. The aims of 5 packets, 0.7 flushes and a p99 of 10 ms are all missed.

## Followers' runs

At 139 commits a second a group, 40 ms gathers only five commands for a follower to apply, so most of a run is cold. With 200 ms, two followers together
cost 0.74 of what the leader's applying does, against 1.06, in the loop with commands like commits. A run still starts at 256 KiB, which bounds what a new
leader must first apply.

## Small uploads

The wait that this section describes was [later removed](loops-and-ticks.md#the-uploads-waits).

The store's calls for small writes now have a connection of their own, which is used both ways, so one write takes a node's calls and its replies.
Beside other open calls, a frame waits up to `transport.gathering-us`. Waiting from the first frame on batches better than keeping a gap, at
1 / (g + 1 / r) writes a second, and the commit's wait does not include it. We counted two nodes that call each other with 1,300 bytes and answer after 2 ms:

| for each call | packets at 1,111 calls/s, a pair's rate at `peak` | at 6,667/s | at 30,000/s | transport's CPU at those rates, µs |
|---|---|---|---|---|
| a connection each way, as before | 2.37 | 1.59 | 0.73 | 189, 68, 32 |
| one both ways | 2.27 | | | 167 |
| **and 0.5 ms** | **1.46** | **0.45** | **0.16** | **186, 45, 16** |
| and 1 ms | 1.09 | | | 150 |

An upload makes two calls, so at `peak` this saves about 1.8 packets, and adds up to 1 ms to the upload. At that rate the timer costs as much CPU as the
writes that it saves. Bulk bytes keep a connection each way, so that neither direction waits for the other's thread.

## A dead machine

In the model, the 30 groups of a node that falls silent have new leaders after 0.98 to 1.21 s (before: 1.11 to 1.36). With
`replication.leader-timeout-ms` at 500 that is 0.48 to 0.69 s, and at 400 it is 0.38 to 0.43. The default stays at 1,000. A follower cannot tell a dead machine
from a starved one, each needless election makes commits unknown, and we have not counted those on full machines.

Later a follower came to halve the timeout by itself, if for 10 s it had seen no gap of 250 ms between heartbeats and no late tick of its own. A starved machine keeps the whole second. `SilentLeaderTest` has a new leader within 0.7 s in the model.
Our one timing on real processes showed no gain (1.05 to 1.76 s). It began a few seconds after one follower had been throttled, which rules the shorter wait out, so real figures are still to be taken.

## A handover to a node that could not serve

Torture on a starved machine showed one shard refusing everything for 13 s after each restart of its preferred leader. We suspected a lost wake-up in the new
rounds. A thread dump showed the new leader applying instead: its log was whole as soon as it started, so the balancer handed it the shard while it was still
replaying that log. A follower's answers now say whether it has over 1 s or 1 MiB left to apply, and it is then passed over. If no voter is ready the handover
goes ahead, since a leader that is stopping has no better choice. An election can still pick such a node.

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

Followers also check their leader on the tick that all groups share, and scatter only once it is silent. The wheel for calls' timeouts turns every 50 ms, not 10.
In the loop, an idle node of three with 24 groups went from 156 packets and 216 wake-ups a second to 74 and 97. Its CPU stayed near 2% of a core: each group
still has a heartbeat and a tick of its own, so that CPU grows with the groups, though the packets do not.

## The simulation's aim

After these changes, the planted read without a majority was first caught by seed 279 of 300, and the acknowledgement before the sync by seed 114. Before,
they were 41 and 5, so both depended on luck. Two new faults aim at them: every disk stalls and then loses power, and a node wakes from a pause unable to hear. The second caught nothing
in 100 seeds, because the clients had left that node by then, so it now brings a client of its own. They catch the two bugs in 11 of 100 seeds and 2 of 40.

## Not built

| option | why not |
|---|---|
| The store's messages in Raft's packets | By the formulas it would save about 0.7 packets more a write. But the store's handlers would run on the Raft thread, ahead of commits, or need a wake-up more. |
| Spares only when a commit is late | It would save about 0.5 writes a commit. But lateness shows only after 3 ms, and on a timer, so a stall would cost 3 ms more than it does now. |
| Acknowledging from the log's thread | Netty writes to a socket only on its own thread. |
| Fewer, larger groups | Rounds already share the packets and syncs. On nine machines, 18 shards in place of 72 gave 3.31 ms, 8.7 packets and 1.02 flushes a write against 3.44, 9.0 and 1.09, in one run each, on different commits. A group's commands are applied one after another, so fewer groups would lower the highest rate. |
