# The Raft library

## The problem

A node runs tens of Raft groups on one disk, and a commit has 10 ms at the 99th percentile. We also want to run the real
code on a simulated clock.

## Options

Earlier throwaway measurements: three JVMs of 5 cores on one machine, 24 groups, 1 KB commands, fsync on, a trivial state
machine. The shared log and transport in them were minimal, which flatters their rows.

| | p50 / p99 at 10,000/s | peak a second | threads |
|---|---|---|---|
| Ratis 3.3.0 | 88 / 653 ms | 37,000 | 327 |
| Ratis, commands batched | 11 / 33 ms | 180,000 | 244 |
| SOFAJRaft 1.4.1 | 4.4 / 17 ms | 264,000 | 366 |
| SOFAJRaft, shared log, batched | 3.3 / 7.9 ms | 337,000 | 367 |
| MicroRaft 0.9, shared log | 1.6 / 3.3 ms | 318,000 | 55 |

A paused and resumed Ratis leader served a stale "linearizable" read in 8 of 10 tries, the others in none of 5. Only
MicroRaft ran on an injected clock and executor. We chose it; SOFAJRaft is the fallback.

## What it took

MicroRaft supplies elections, log matching, ReadIndex and membership changes. It expects a blocking store, snapshots on
the heap and timeouts in seconds, so the package `raft` reaches into its public implementation classes. Check every row
here before changing its version.

| in 0.9 | what we do |
|---|---|
| `flush` blocks the group's thread, and so every group that shares it | Our store returns at once. Votes and acknowledgements are held until the sync. We drop the leader's `FlushTask`, and set its flushed index ourselves. |
| A lone voter runs `FlushTask` directly when elected | That one `flush` does block. |
| Its own snapshot can move the heap log's start backwards, onto empty slots, after a restore at an arbitrary index (found by reading) | We trim the heap log ourselves, by bytes, and always at the indexes where it would snapshot. |
| Heartbeats are whole seconds; failover took 2.1 s | Its clock and timers run ten times faster, and five times faster again while the leader's connection is broken. |
| A mismatch steps back one entry a round trip, and never below what the follower once had | The follower says where to resume, and we lower both indexes. |
| A failed candidate stands again without a pre-vote | We send it back to a pre-vote; see [coming-back.md](coming-back.md). |
| An even number of voters commits on half of them | That [loses commits](simulation.md#what-it-found) during a change of members, so we add a voter that never answers. |
| Every commit is followed by an empty append to each follower, and its reply | We drop it: followers serve no reads. That halves the messages of a lone command. |
| An exception from the state machine becomes the reply, and is logged with the command | We halt the replica, and hand MicroRaft the error as a value. |
| Check-quorum counts learners; a stale lease read was reproduced | No lease reads. Unconfirmed reads expire. |
| A leadership transfer refuses commands, and retries on a slow timer | We hold commands back, wait for equal logs and send the invitation ourselves. |
| A membership change refuses a third learner, and any member that the leader started with | We build the entry ourselves. |
| A follower stops at its own removal, even if later entries add it again | We cut an append there, and the replica rejoins as a new member. |
| A removed member is not told | A replica without a leader probes its peers. |
| An entry appended while a read's empty append is in flight is not sent when that is answered | We send it then; see below. |
| No pipelining | At first one entry in flight. Now we [make all appends ourselves](frames.md), which also replaced the three patches above for mismatches and empty appends. |

## Snapshots

The earlier recipe kept a snapshot descriptor in the log, copied a checkpoint beside it, and then delivered the
descriptor to MicroRaft under the leader's next request. It caught a learner up on 5.2 GB in 58 s under 2,000 commands/s,
and never converged without serving entries from disk and holding the log during the copy. We kept those two steps and
dropped the descriptor. Every write to the rows also records index, term and membership, so any flushed or copied
RocksDB is a complete snapshot. After a copy the replica simply restarts on the new rows, by the code of an ordinary
start, and MicroRaft never installs a snapshot.

## A stall that we blamed on the disk

While a 2 GB shard was copied, commits had a p99 of 114 ms. The copy shared the disk with the log, so we suspected that.
But a bare `fdatasync` kept its p99 of 1.5 ms beside the same 100 MB/s of writes. The cause was the benchmark's polling
for health, which is a read: an entry that arrived during a read waited for the next heartbeat, 100 ms away. MicroRaft
normally hides this, because the next entry pushes it out, but we keep only one in flight. Any mix of reads and commits
would have suffered. A test now runs both with the leader's timers off.

## Where the time goes

One `perf` sample of a node at 10,000 commands/s, on a machine overloaded by other work: RocksDB 34% (mostly searching
the memtable's skip list), kernel 28%, compiled Java 20%, the JVM 10%. Applying one commit-like command in a tight loop
over 24 databases took 33 to 42 µs. The Raft library itself does not show. The next gains are fewer keys a command and
fewer thread wake-ups.
