# A small object's life

## The problem

Each write is one object of a few KB that is put, read once by compaction, and deleted. In 0.1.0 the put took two Paxos
rounds and two syncs in series, and compaction paid a check, a second check and a read for each file.

All figures here are counts from four cores of a machine whose load average was between 60 and 190. They are single runs,
and move by a fifth between runs. No latency from that machine is quoted.

## The profile

The first attempt ran `bench commit` through the S3 ports of three real nodes, and read each thread's CPU from `/proc`. The
cluster saturated at 600 writes a second, so the split said more about catching up than about a write. What follows is from
`StoreBenchmark DIR 0 0 2000`: real sockets and one ext4 disk, but one process and no S3 front, which
[costs 130 to 150 µs](s3-front.md#cost).

| µs of CPU on all nodes, for one object in 0.1.0's protocol | through a holder | through another node |
|---|---|---|
| put: the callers' threads | 210 to 230 | 180 |
| put: the transport | 300 to 330 | 360 |
| put: three writers | 400 | 380 |
| put: following feeds | 17 | 18 |
| read, with its check | 109 | 161 |
| delete and purge, 64 at a time | 200 | about 220 |

Little of it is work on the object. A writer's batch held two or three puts and cost about 350 µs, and each message
wakes two threads.

## The limit

Two copies must be synced on other machines than the writer's, so a put needs one round trip and one sync after it has reached a
holder: 4 messages, or 6 through a node that holds none. Of CPU, a 5 KB object needs 3 µs of SHA-256, 7 of MD5, about ten copies
of 0.5 each, and nine inserts into memtables of about 2 each, so under 40 µs. All else is the fixed price of a message or a batch,
and falls only when more puts share one.

## One round trip

**This was withdrawn for a time, on a wrong guess.** `FaultsUnderLoadTest` failed once under overlapping faults: a put was refused, though its bytes had
been read. We blamed the relay and took it out. Side by side, the test then failed so in 4 of 283 runs with the relay, and in 2 of 284 without. The fault was
[in the rounds](write-once.md#a-refusal-of-bytes-that-were-read). With that mended the relay came back, and [upload-messages.md](upload-messages.md) goes on from there.

| option | verdict |
|---|---|
| A standing leader for each group | It needs an election or a lease, and a second set of rules for witnesses and moves. Not built. |
| A fast round of Fast Paxos | The quorum is all three, for the put and for every later check, since two fast votes beside an older vote on the third decide nothing. With one node dead, each check of such an object would need a round and a sync. Fast votes must also rank below all others, which recovery's "take the highest ballot" gets wrong. Not built. |
| **The first promise travels with the write** | Chosen. |

A holder's promise to itself costs no message. If it has no row for the key, it sends the write to the other two with that fact.
A receiver that can promise the same ballot, and has no row either, now knows what the proposer would have learned from phase one:
a quorum has promised, and none of it has voted. Any value is then safe, so it votes without being asked again. When both have, the
write is decided. The sender cannot vote at first, since it has heard only itself. It votes on hearing the first vote, which
also decides the write if the third node is silent, one sync later.

So every vote is one that the old protocol could have cast, in an order of messages that it allows. Nothing on disk marks it, and checks,
repair, recovery and moves are untouched. These conditions carry the argument:

- Both promises are strictly above earlier ones, so a ballot still has one proposer.
- The receiver reads its row in the writer's order, after every vote that it admitted before.
- Two nodes are a quorum only if neither has a pact about the group, and the group is not moving. Otherwise the rounds run.
- The caller draws the ballot and the write id, and the relay tries once. Forwarding the put itself would be simpler, but a
  forwarded put that arrived after the object's deletion would draw a fresh ballot and bring it back.

| a put through | messages | round trips |
|---|---|---|
| a holder | 8, now 4 | 2, now 1 |
| another node | 12, now 6 | 2, as before |

What it costs: a resend, or a put while a node is out, makes the offer in vain. The put waits for the slower of the two others, or for
the faster and a second sync. A failed put says `UNKNOWN` where its bytes went to a silent node, where the first round used to fail
with nothing sent; one test of moves had relied on that. A relay that hangs holds up the puts that chose it for 50 ms, and the next
ones choose another, since it has calls unanswered.

The first version gave up on a relay after a fixed 50 ms. In one run on the busy machine most puts passed that, and each then added
two rounds to the load that had made it slow. The wait now follows the usual one. The second version judged "nothing was stored" at
the request's deadline, and `TwoFaultsTest` caught it saying `UNKNOWN` of a refusal that was merely late.

## One sync

**This was built and then reverted, with the spacing of batches.** Commit 899505e has both, and the tests named below. It passed real power cuts,
but in `TortureIT` a node whose disk had been full never wrote again. The log retried its checkpoint with RocksDB's `SyncWAL`, which on a
log writer that has failed raises a background error, and RocksDB did not resume. A synced empty write in its place
is the next thing to try. Test it on a disk that really fills: the model in `RedoLogTest` could not show this. [A second design](store-log.md) is in use.

| option | against |
|---|---|
| Sync the pack and the index at once | Still two flushes, and a row could name bytes that never arrived. |
| Put the bytes in RocksDB's log | Deleted bytes would stay in files that we cannot rewrite, past `store.erase-seconds`. |
| Put the index's edits in the pack | Every pack would hold garbage for ever, which the erasing rule would rewrite for ever. Appending also makes ext4 commit its journal at each sync. |
| **A redo log of two files that are overwritten in turn** | Chosen. Bytes are written twice, so batches over 512 KiB go the old way. |

A record has the batch's bytes and its RocksDB write batch. Replay writes the same values again and runs no logic, so it cannot revive a
delete. Traps that we met in the design:

- **Replaying only what is newer than the index is wrong.** RocksDB may keep a later unsynced log file and lose the end of an earlier one.
  The whole last run of records is applied.
- **What follows a lap's last record is the middle of an old one,** so a tenant's bytes. Each lap has a random number that its records carry.
- **A batch that failed after its record was synced** would be replayed in place of the next. The log is emptied first.
- **After a failed sync Linux marks the pages clean,** so the bytes are written again from the log before it is emptied.
- **The log holds deleted bytes.** Compacting a pack empties the log if that pack is in it, which a busy node's old packs never are.

We expected one sync to halve the writers' CPU. It rose. A writer that is never idle runs as many batches as its syncs allow, so they
came twice as often with half as much in each. Batches of a busy node now begin at least 1 ms apart, which is no further than two syncs
kept them on this disk. The commit before "Space a busy store's batches" is the variant without that. It should answer up to 1 ms sooner on a fast disk.

## What each change gained

Each row adds one change to the row above. The figures are µs of CPU for a put at 2,000 a second, from the two runs through a holder.

| | callers | transport | writers and checkpoints | sum | round trips, syncs in series |
|---|---|---|---|---|---|
| 0.1.0's protocol | 210, 232 | 301, 328 | 397, 405 | 908, 965 | 2, 2 |
| the relay | 160, 143 | 224, 198 | 486, 438 | 870, 779 | 1, 2 |
| the redo log | 156, 148 | 234, 237 | 484, 506 | 874, 891 | 1, 1 |
| spaced batches | not measured | | | | 1, 1 |

So the gain is in waiting, and CPU fell by a tenth at most, which is within the noise. Through a node that holds nothing we saw no
fall at all. A put is still twenty times its limit. This disk's ext4 has no journal, so overwriting showed no advantage that it may have elsewhere.

Spacing bounds a busy node to about 1,000 batches a second. By the time that it was built, the machine could not sustain the rate with
either protocol. In that starved run, with waits of seconds, both failed a few puts, and the new one used 876 µs of the whole process for
each against 629. A relay that takes over 500 ms gets two rounds beside it, which is the likely cause.

| reading 64 objects, µs each | one at a time | `readAll` |
|---|---|---|
| through a holder | 109, 102 | 19, 16 |
| through another node | 161 | 27 |

## Evidence

`FaultsUnderLoadTest` passed eight seeds of each kind with all of these changes. Fifteen bugs were planted one at a time, and each failed a test:

| bug | caught by |
|---|---|
| either node ignores its row, or its pact; the relay ignores its own refusal; an equal ballot is granted; one vote decides; an open offer counts as unstored | `RelayTest` |
| the writer does not wait for the checkpoint; that skips the packs; only newer records are replayed; nothing is rewritten after a failed sync; erasing forgets a lap | `RedoLogTest` |
| no edits are replayed; compaction does not erase the log | `PowerLossTest` |

They were not tried against the random test. Running on a starved machine also showed an old leak: a holder whose vote on a large object
was overtaken kept the uploaded file for ten minutes. The caller now discards an upload after each holder's answer.

`RedoLogTest` loses any part of the unsynced writes at random points, in a model of the packs and the index. `PowerLossTest` gives a real
node an old index and empty packs beside its log. Neither cuts real power. `torture --all --url` on three
machines did, seven times, four of them on all three nodes at once, with unsynced writes dropped. It kept all 16 promises over 22,943 commits.

## Not done

- **Index writes** were three for a put, five for a delete and three for its purge, on each holder. [Seven of those](store-log.md) now reach RocksDB.
