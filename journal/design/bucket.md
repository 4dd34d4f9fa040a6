# A tier in a bucket

## The problem

Three copies of 2 PB on nine nodes are 667 TB a node. At the default rates, rebuilding a dead node would take 37 days and one scrub 460. Operators also expect data of that size to be in S3.

Sending clients straight to a bucket would cost about $160,000 a month in requests at 10,000 writes a second, put a HEAD and a footer's GET into each commit, and stop all writes in an outage.
Write-once, revocation and byte limits would also depend on each client. So the store stays the only front, and large, older objects move behind it.

This is the only code that deletes our copies of data that is still wanted, so most of the design is about when that is safe.

## Where the location is recorded

It is two fields of the write that the holders vote on. Repair, recovery and moves of groups then carry it with no new code, and copy no bytes.
A table in the catalog would have put a shard into every read, and the store would have depended on the layer above it.

We first thought of marking such a vote as `held`, which would have left every count of copies unchanged. But a vote that only one node cast can lose to a later claim,
and would then have counted as a copy that does not exist. So `held` still means bytes on this disk.

## The race between a mover and a sweeper

The obvious order is to upload, verify, record and free, and to sweep whatever no row names. It loses data: a sweep deletes a copy that has been verified but not yet recorded, the mover records it, and the holders free theirs.

| option | verdict |
|---|---|
| Sweep only copies that are a day old, and have a mover give up sooner. | A node can be paused between looking at its clock and sending its proposal, and clocks can be wrong. |
| Conditional deletes. | They test the bucket's state and not ours, and MinIO ignored the condition when we tried it. |
| Name a copy by its write id alone, and sweep only deleted writes. | A late or damaged second upload overwrites a copy that was verified. |
| Decide a claim before the upload. | Chosen. It costs one more round for each large object. |

A claim is a fresh ballot, and is part of the copy's name. The copy is recorded only if the claim still stands. Whoever sees a copy in the bucket knows that its claim was decided earlier.
If a quorum that is asked afterwards has another claim, the first can never return. No clock is involved.

The order matters. Our first draft had a holder ask the quorum and then delete by name, without looking. A claim that only that holder had voted for could be decided later, and a slow delete would then hit the finished copy.
So the usual deletes look first too, at the price of a HEAD from each holder.

## Smaller choices

- **Verifying** reads the whole copy back through the code that will serve it, and compares the SHA-256 from the upload. An ETag is cheaper, but is no MD5 under some encryption, and would not catch a fault in our own framing.
- **Each holder frees its own bytes,** once a quorum confirms the record and it has seen the copy with its own settings. A mistyped prefix on one node then costs an alert and no data.
- **Copies keep their block checksums,** so a range is verified by itself. The price is that other tools cannot read them as Parquet.
- **A name has the group, the claim and the write id.** A tenant's key can be 1,024 bytes and hold `..`, so it goes in the metadata. Each group is swept by one node.
- **A read is one ranged GET** for as long as its caller reads on. A GET for each 1 MiB would wait for S3's first byte every time.
- **Only objects with a file of their own move.** Moving packs would need compaction in the bucket, and small files are soon merged anyway.

## Rebuilds

A rebuild can take the index back, and the disk that returns later no longer has the bytes. So a sweep keeps what was claimed before a rebuild or vouch until the operator gives it up.
A copy of a write that is live, but not recorded as moved, is never deleted, and a holder that lacks the bytes takes them from it.
Testing this found [an older bug](../bugs/returning-disk-waits-for-a-purge.md).

If every node is put back to an old copy of its directory, nothing shows it, and newer copies are swept an hour after the start. The manual says so.

## What we measured

One run against MinIO 2025.01.20 on loopback, with files of 128 MiB. Three new nodes, MinIO and the client shared three cores of a busy machine, and the JVMs were still compiling, so every round was faster than the last.

| | rounds 1, 2 and 3 |
|---|---|
| reading through a node, one stream | 160, 249 and 361 MB/s, for 12.2, 7.8 and 3.9 CPU-seconds a GB |
| reading MinIO directly | 802, 661 and 873 MB/s |

That is 0.2 to 0.4 of the direct rate, and misses our aim of 0.8. We have not profiled it or run it warm. A read fetches, checks and sends in turn, and does not read ahead.

The run also killed all three nodes during four moves. Afterwards all 13 files read back right, and the bucket had exactly 13 copies. Meanwhile the sweep reported the abandoned copies as possibly forgotten while the objects were being moved again. It now counts only those from before a rebuild or vouch.

## Five times the disks

One run gave each of three nodes a disk of 640 MiB, by means of torture's library that makes a disk run out. An empty node took 129 MiB of that. `store.reserved-bytes` was 128 MiB, and the age at which files move was left at an hour,
so only the lack of room made them move. One client posted files of 16 MiB, one after another, to a table with compaction off. The bucket was MinIO on loopback, and everything shared four cores.

| | |
|---|---|
| written | 3,329 MiB in 208 files, which is 5.2 times a disk, in 82 s |
| posts refused | none |
| the most that a node's directory held, sampled twice a second | 437 MiB |
| read back | a query of all 436 million rows gave the right count and XOR in 31 s, and `check` found nothing |

The run does not show what happens when writers are faster than the bucket, or how much room compaction needs beside them.
