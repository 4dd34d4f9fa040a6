# A pause that looked like a stoppage

## The problem

`CompactionIT` failed once in CI, and no log survived. A client's `check` had been told, with 409, that "store is stopped: it needs an
answer from node2, node3", and that a rebuild might be needed. No disk was lost, and never more than one node was struck at a time.

The message was the only evidence, and it was enough. Only node1 could name the other two, and the test pauses one node for as long as
70 commits take. That had been under 5 s on a quiet machine. Three faults met:

| fault | fix |
|---|---|
| The store measured a partner's silence by the clock. A resumed node had heard nobody for the length of its own pause, and reported a stoppage until the next answers came. | Silence counts only while this node is asking. A gap between two roll calls counts for 0.5 s at most. |
| The partners repeated that report in their own `/health`, so all three could fail a load balancer's probe at once. The same happened after a real cut. | A node repeats only the names that it cannot hear either. |
| `check` answered a stoppage with 409, which no client sends again. Most stoppages end when a node returns. | It answers 429. The command line says why at once and exits with 4, since the client would try for ten minutes. |

We had guessed at a stale stoppage in gossip. Stoppages are not gossiped: `status` and `check` ask each node afresh.

`PausedNodeIT` widens the window by pausing the other two just before the first resumes. Without the fix it got the very message of CI.

## The siblings

- **A resumed node called itself ready.** A partner that is silent cannot keep this node out, so `/health` passed on a node that the
  others had recorded as out. An operator's script could then have stopped a second node. Answers still grow old by the clock, so
  the node now has neither an answer nor a silence, and waits.
- **A resumed node told its partners that both were absent,** which failed their `/health` for a moment.
- **A recovering node** named a witness as soon as its last answer was 2 s old. It now waits as long as any other node does.
- **The catalog** was nearly safe, since each verdict rests on a fresh round of probes. But its 3 s of grace were by the clock, so two rounds
  on either side of a pause made a stoppage. It now uses the same `WakingTime`.

Raft's timers, the absences and the heartbeats had all learned this before, each in its own way. The two that had not were written last.

| option | |
|---|---|
| Start the count again after each stall | A machine that stalls every few seconds would never report a real stoppage. |
| Count rounds, as the heartbeats do | Rounds drift under load, and the store must record a dead node within 2.5 s. |
| Leave the stall out of the time | Chosen. With no stall it is the clock exactly. |
