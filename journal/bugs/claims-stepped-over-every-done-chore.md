# A home's claims stepped over every chore that was done

**Fixed** at level 6. It was one of two reasons why a full cluster was busy between its turns.

**How it showed.** In `bench flat`, the cluster with a full catalog used 3.5 cores between its turns, and the empty one about 1. We had guessed at RocksDB's compactions, left over from seeding.

**Cause.** We started the saved catalog, with no load, on 8 cores of a very busy machine. In 10 s of samples, 40% of the nodes' CPU was one seek in `ChoreRows.claim`, and RocksDB's compactions were 3%. Three minutes later the seek was still 16%.

The homes had a backlog of chores that forget old request keys and renames. A claim takes 128, and began at the start of the queue. So it stepped over the tombstones of all that the claims before it had deleted, on each of three replicas.
A backlog cost the square of its length, and each command held up its shard's commits. Any tenant that creates and drops many tables would cause the same.

We had met this before, and cured only the query that asks whether anything is due. That cure also failed under steady work, since it moved its starting point only when it found nothing.

**Fix.** The query now says when the first due chore is, each claim says where it ended, and the next command carries that time, so all replicas begin there.

In one more start from the same catalog, the seek was gone from the profile, and the followers' appliers had 2% of the samples where they had had 19 to 24%.

**A second cause is not fixed.** That start was busy with the review of names, which follows any start that may have been from a backup, as a copied catalog's is. It makes three reads for each table, one at a time, and so 900,000 at full size.
Shard reads, Raft, transport and virtual threads were 46% of the samples, at 20 commits a second, and the JIT 25%. The nodes used 2.8 cores. The review ends by itself. Reading a page of tables at once would cure it.

**Test.** `ChoresTest#aBacklogIsClaimedFromWhereTheLastClaimEnded`. Rows in memory have no tombstones, which is why no count of keys had shown it.

**The same kind.** [The query ledger's queues](the-ledgers-queues-were-scanned-from-their-starts.md) had it too. The erasure of a deleted tenant's home rows also scans from its start, which we have not measured.
