# Followers that take their leader's rows

## The problem

Each command ran three times. At full size the two followers took 6.3% of a server's CPU and the leader 5.8%, and two fifths of that was RocksDB's `get`, since a large catalog's rows are cold on every replica.
A follower needs none of those reads. It only has to end with the same rows.

**The limit.** In the mixed load a commit, with its share of upkeep, changes 5.3 rows of 4.1 KB on each replica: 1.9 KB of snapshot, 1.3 KB of chunks that compaction has removed, and 0.3 KB each of live chunks and of the table's own row.
At 3 µs for a row's insert and 3 µs to check and copy 4 KB, a follower needs about 20 µs. It took about 120 µs at full size, and 190 on a small cluster that was two minutes old.

## Options

| option | verdict |
|---|---|
| Log rows in place of commands | Not built. The leader would have to apply before it replicates, and undo what is never committed. The log's format would change, and it would grow by 2.7 times. |
| Let followers gather for longer | Tried [earlier](write-cpu-account.md#the-variants), with 800 ms. It showed no gain, since a table is written only every 3 s. |
| Send RocksDB's own write batch | Not built. It saves a sorted map on the follower, but passes by the row cache, the filters of absent keys and the handling of a full disk, and the simulation has no RocksDB. |
| Followers that apply nothing, and copy the leader's files | Not built. It would also save their compactions, but a follower would take minutes to become a leader. |
| **Send the rows as a hint, beside the log** | Built. |

## The design

A leader already gathers about 96 rows before it writes to RocksDB. It now also sends them to its followers, with the replies and with the entries at which that run began and ended, on a connection of its own.
The log, its format and what is acknowledged do not change. A follower that misses a run, or gets it late, runs the commands as before.

- **A follower may be anywhere inside a run.** The run has the last value of each row that it wrote, and by determinism a row that it wrote only early has that value on the follower already. So the two need not agree on where runs begin.
- **It takes a run only if its own committed entries lead to the very same record** of index, term, times, members and generation. A rebuild, a restore and the steps of an export change more than rows, so each replica runs those.
- **Replies travel too,** because a new leader must tell a node what became of a command that it forwarded.
- **A query no longer forces a write.** It used to, which would have cut the runs short. It now reads through a copy of the waiting rows' map. That had taken two fifths of the query threads' time, under the lock that commits need.
- **A run that took over 500 ms is not sent,** nor is one of over 16 KiB a command. So a group with fewer than about 50 commits a second works as before.

## What it gains

`bench mixed --rate 800 --history-every 400`, with six shards so that each was as busy as at full size. Three nodes and the generator had eight cores, which were full, and the host took 0.5 from the machine.
Sending was switched on and off every 12 s within one run, so each side has 36 s. These are µs of CPU on all nodes for each native commit.

| threads | without | with |
|---|---|---|
| applying as follower | 387 | **125** |
| the transport | 220 | 248 |
| applying as leader | 291 | 292 |

That is 0.23 ms of about 5, or 4.5%. The run was too noisy to show a change in latency. We have no figure at full size, where followers also stop reading cold rows.

## What it costs

- About 4 KB more for each commit to each follower. At full size that would be a fifth more than the 45 MB a second that a server sends now.
- A new leader may have 500 ms or 512 KiB of commands left to run, where it had 200 ms or 256 KiB. Its filters and block cache are also cold.
- **A leader that computes a wrong row now passes it on.** That takes bad memory or [a bad compiler](jit-fault.md), since damage on disk fails a checksum. Before, the replicas' digests would have shown it, although the leader had already answered from that row.
- Busy replicas agree even if a command is not deterministic, so their digests test less. Quiet groups and every replay of the log still run all commands, and half of the simulation's nodes lose all shared rows for that reason.

## How it is checked

`TakenRowsTest` loses runs, takes them in part and offers wrong ones, on real RocksDB. The simulation ends a run after one entry in four, and catches a planted follower that leaves out one row.
Four older tests had waited for a follower to *run* some number of commands, and one of them then waited for ever. They now ask its rows.

## What stands in the way

A follower still takes three times its limit. We did not profile that rest, and expect it to be the cold inserts into RocksDB's skip list. Each replica also still [compacts its own files](growing-rows.md#letting-rows-die-young), which costs more than applying does.
