# Upload receipts

## The problem

Every commit asked the store whether its file existed: its own node's index, and one other node's. In a profile of the
`commit` benchmark, that round trip and the threads that it wakes were about a sixth of a commit's CPU time.

## Options

| option | result |
|---|---|
| Make the look-up cheaper | little to gain; see below |
| Trust the writer | one wrong path or size leaves a table that cannot be read |
| Remember uploads on the node that took them | helps only if the commit goes to that node, and it goes to the shard's leader |
| **Sign the reply to the upload, and let the commit show it** | any node can check it, with no state and no I/O |

A receipt is 48 characters: the object's write id, size and write time, and 16 bytes of an HMAC over those and the key.
Stock clients know nothing of it, so the look-up stays for files without one.

## Measurements

`bench commit` against `bench commit --no-receipts`, at 10,000 commits a second for 11 s over 6,000 tables, with compaction
on. One run each, on a 32-core virtual machine with no other work of its own.

| | receipts | look-ups |
|---|---|---|
| CPU a commit, all nodes | 1,393 µs | 1,676 µs |
| cores a node in request threads | 0.78 | 1.32 |
| in transport threads | 0.32 | 0.55 |
| in the store's index threads | under 0.09 | 0.16 |
| wake-ups of request threads a second, a node | 6,000 | 16,000 |
| p50, p99 | 9.3, 28.7 ms | 5.4, 19.1 ms |
| cores that the host took away meanwhile | 6.1 | 1.0 |

Receipts used 17% less CPU, but part of that is the host's doing: stalls make batches larger, and so cheaper. Their latency
was worse, in the run from which six times as much was taken. This pair does not show what receipts do to latency.

The rest is CPU time from throwaway loops, on that machine under a load average of 130 to 200. The first three rows are
medians of nine rounds of 40,000 on one thread. The look-ups ran at 10,000 a second between three store nodes in one
process, and count the whole process; an empty thread at that rate cost 63 µs.

| | microseconds |
|---|---|
| issue a receipt | 0.5 |
| check a receipt | 0.7 |
| fingerprint a commit without its receipts (0.1 for its bytes) | 3.1 |
| a look-up, in two runs | 205 and 221 |
| an empty call to another node, beside them | 176 and 186 |

So most of a look-up is the price of any call. Its own largest cost seemed to be the timer that asks a third node after
2 ms: over five rounds of 5 s, run side by side, a look-up averaged 136 µs with the timer and 125 without. We built
timers shared by all look-ups of one millisecond, measured 134, and threw them away.

The gateway's own work on a commit, from the request's head to the encoded command, took 23 to 32 µs, with 35 KB
allocated. Reading the JSON and its statistics is half of that, and nothing else stands out.

## Why an old receipt is safe

A look-up never proved more than that the file had once existed, since the collector can run between the look-up and
the log ([manifests-as-rows.md](manifests-as-rows.md#checking-a-file-outside-the-log)). A receipt only lengthens that gap,
so we went through everything that deletes an object.

| deleter | what stops the receipt |
|---|---|
| the collector, before the table forgets the file | the table still knows the path, and refuses it |
| the collector, afterwards | the write time is no newer than the newest forgotten, so the shard asks for a recheck, which ignores receipts |
| the orphan sweep | the write time is behind the fence |
| a dropped table's last sweep | the table takes no commit, and its id is never reused |
| completing or aborting a multipart upload | parts get no receipt, and their directory cannot be committed |

This review found one more deleter, with nothing to stop it: compaction deleted the output of a refused merge, with no
fence and no record. We first ignored receipts for its paths. That missed the larger fault, since a tenant could commit
such a file after a look-up too. Compaction now deletes nothing ([compaction.md](compaction.md#refused-output)).

## A resend without the receipt

A request key's fingerprint was a hash of the body's bytes. A writer that crashed, lost its receipts and resent the
commit would have been told "same key, other body" with a 400, which says that a commit was not applied. This one had
been. The fingerprint is now taken from the parsed body, without receipts. Its first version fed a streaming hash value
by value, took 6.2 µs, and was a quarter of the gateway's work; building one text and hashing that takes half as long.

## One copy

A look-up that finds one copy of a file makes a second before the commit goes on. A receipt cannot: it says that two
disks had the file when the upload was acknowledged. We accept that. A disk lost just before a commit is then the same
case as one lost just after it, which only repair ever covered, and repair does not care whether an object is committed.
What is given up: if every copy is lost between the upload and the commit, the look-up would have refused the commit,
and the receipt lets it land with a missing file. That takes two lost disks before repair, which loses committed files too.

We considered honouring only young receipts. It would put a clock on the commit path and guarantee nothing more, since
a disk can go in any interval.

## Evidence

Three bugs were planted, and `UploadReceiptsTest` failed in the case meant for each: a recheck that trusts the receipt, a
signature that leaves out the key, and a fingerprint of the bytes.

## Where there is no receipt

A multipart completion that takes over a second has sent its headers by the time the object exists. A look-up is
nothing beside such an upload.
