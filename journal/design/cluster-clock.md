# One machine's wrong clock

## The problem

Leases run on log time, but tokens, storage credentials and objects' write times went by each machine's clock. Torture
stepped one node's clock by 3 s to 4 days, for a few seconds at a time (`--seconds 60 --seed 22 --with ingest --faults
clock_step`). 137 reads under a valid pin were refused as skewed or expired, and 41 resends got 401. Those are final answers.

## Options

| option | result |
|---|---|
| Use the machine's clock unless it is far from the peers' median, as a Raft leader does | built on readings that come with Raft messages, which a node without replicas does not get; and with only two readings it takes the earlier, which may be the wrong one |
| Take the time from a shard's log | a quorum read, and it stands still during an election |
| **Advance by the monotonic clock, and correct only to what several machines support** | a step has no effect, not even for a moment |

Each second a node reads up to six others' clocks, and drops a reply that took over half a second. It follows the median of
three or more, or two that agree. Two that disagree change nothing. A node that has just started has no time to hold on to,
so it takes that of a peer which has, and until then refuses tenants with 429.

The leader's rule stays in replication. It needs no start-up state, because the messages that elect a leader carry readings.

## Result

The same torture command then kept every promise, through nine steps and 4,459 commits. That is one run, on a busy machine.
A node that starts with a wrong clock is tested only in `ClusterClockTest`.

## Left open

A SQL worker is a client of its own node, and signs S3 requests and makes request keys by the machine's clock.
