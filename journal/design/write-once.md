# The write-once protocol

## The problem

A key must get one value however uploads race, with three holders, no leader, and one of them possibly dead. A commit's
check must be cheap, and must never report an object that is unsafe or deleted. A key is reused after a delete, and the
delete must leave no trace for ever, yet nothing may bring the old write back: not repair, not a late message, and not a
node that returns with last week's disk.

## Options

They were compared by working through failures; only the last was built.

**First write wins on each node.** This was the plan: one round, and at most one write reaches two nodes. It is Fast
Paxos with a quorum too small to recover from. Suppose A holds w1, B holds w2, and C is dead. Either write may have been
acknowledged with C's help, so nobody can choose until C returns. One crash is enough to get there: C dies in the middle
of a put that has reached only A, and the client resends through B. The key could then be neither read nor written, nor
its prefix listed, for the whole outage.

**A primary for each group** needs an election, or a timeout before every put while the primary is paused. **Raft for each
group** would have put the objects' bytes through a log, or needed this same protocol beside it for them.

**Paxos for each key**, as a register that a round reads and rewrites (the idea of CASPaxos). Chosen. Put, delete,
finishing a dead writer's upload and repair are one code path with different rules. Short of damaged copies, nothing
is stuck while any two holders are up. The promise is unchanged: an object exists once two nodes have synced the same vote for it.

## Making it cost one sync

Paxos syncs twice, for the promise and for the vote. Here promises stay in memory, and each batch stores a ceiling 2 s
ahead of the ballot clock. After a restart the ceiling is the promise for every key. Promises live in a fixed table of a
million slots, shared by hash, because one that is too high is harmless. So the extra price over "first write wins" is a
round trip with no disk in it. An empty call took 0.2 ms, and a lone put 2.0 ms.

A promise is never lowered, so it outlives a purged tombstone. That is what refuses a late proposal, with no grace period.

Ballots carry no node id. A prepare must be strictly above the promise, so two proposers who draw the same number cannot
both get a majority.

## One feed for repair, purging and catching up

Each node keeps its rows in a second order, by when it last voted on them, and stores a cursor into each partner's feed.
Hints held by the writer would have died with it, and Merkle trees cost a scan for each range that differs. The cursor is
on the same disk as the rows, so an old disk has an old cursor and an empty one has none, and the same loop serves all
three cases. The partner's cursor is also the acknowledgement that lets a tombstone go.

## Traps found while designing it

- **Votes without bytes.** Letting a node vote first and fetch later is simple, but three interleaved rounds can then
  decide for a write whose only copy was overwritten. A vote now needs the bytes unless the write is already decided.
- **An old disk older than the purge** holds objects whose tombstones no longer exist. "Drop what no partner has" is wrong:
  after a reboot of all nodes with one disk wiped, that row may be the last copy. A row is dropped only if no partner has
  it and one of them has followed the feed past it. The scan runs only if a partner has purged beyond this disk's cursor.
- **An acknowledgement that outlives its disk.** A votes and is wiped, catches up, and then B's late vote makes a majority
  with one copy. So a recovering node first has its partners refuse all earlier ballots. This is the one place where
  clocks matter: a ballot that only the lost disk had heard, from a clock over 1 s ahead of every holder's, and still in
  flight after the recovery, would get past it. Calls time out in 12 s.
- **Catching up to a fixed point** misses a key that is voted on meanwhile, since it moves to the feed's end.
- **A resend is recognised by SHA-256.** Size and CRC32C would take other bytes for the same; the contract has such a pair.
- **A retried put takes a new write id**, or it could revive its own first attempt after others completed and deleted it.

Two things were wrong in the first version. Repair completed a write that only one node had, which after a long outage
would create an object that no sweep expects; it now drops such a write when the other two answer. And a call's last
attempt began with no time left, so its error said "no answer" of a node that had been saying "catching up".

## A refusal of bytes that were read

We knew from the start that a put could be completed by others, deleted and replaced between two of its rounds, and end in `ALREADY_EXISTS`. We took it
for harmless. It broke the promise that no read returns a loser's bytes, and `FaultsUnderLoadTest` met it in 4 of 681 runs. From the votes alone, such a
put cannot tell that history from a lost race.

| option | verdict |
|---|---|
| Say `UNKNOWN` whenever the put had proposed its bytes | Right, but so would many ordinary losers of a race. |
| Ask all three holders whether they ever voted for the write | With a node dead, no loser gets an answer. |
| Store in each write the tombstone that it replaced | A purge erases the tombstone, and the next write then looks like the key's first. |
| **Holders remember the highest ballot of a tombstone, as they do promises** | Chosen. It is 8 MB shared by hash, and the ceiling stands in for it after a restart. |

If no holder of a quorum has seen a tombstone above the put's first proposal, the write cannot have been deleted, so it lost. Otherwise, or if the group's
epoch has changed, the answer is `UNKNOWN`. That needs one more rule: a put first decides a tombstone that only a minority has, and then writes. Before, it
wrote straight over it, and the only node that knew of the delete could die.

The rule closes a second way to the same fault, which we found by reasoning and never saw. A put could write over a minority's tombstone and reach only that
node, hear the old object from the other two in its next round, and be refused. Its vote, the key's latest, was left for a later check to complete.

A delete has no such answer to get wrong: it succeeds or is unknown. Completing a multipart upload is a put. `RefusalTest` scripts each sequence.

## Evidence

`FaultsUnderLoadTest` strikes three or four nodes with crashes, reboots, empty and old disks, cuts, lost and late
messages and clock steps, while twelve callers race on forty keys, and then checks the history. It passed 50 seeds. A
seed fixes the faults and the calls, but not the threads' timing. The nodes share a process and stop cleanly, so the
order of syncs is not tested against a loss of power.

Nine bugs were planted one at a time, and each failed a test:

| Bug | Caught by |
|---|---|
| a recovering node votes; any disk is trusted; purged rows are kept; no fence | `RecoveryTest` |
| promises are forgotten at a restart; one vote decides | `WriteOnceTest` |
| a tombstone goes when one partner has it | `RepairTest` |
| promises are ignored; a prepare does not wait for queued votes | `FaultsUnderLoadTest` |

The random test alone missed two that it was run against, the trusted disk and the kept rows, in its two default seeds.
The scripted cases are needed beside it.
