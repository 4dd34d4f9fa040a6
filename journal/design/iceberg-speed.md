# The stock Iceberg client, against the reference catalog

## The problem

Engines commit through Iceberg's own client, which we cannot change. The aim is twice the commits a second of Iceberg's
reference REST catalog on PostgreSQL, with 64 writers, and a lower p99, at 10 and at 1,000 snapshots a table.

Much of a commit is the same whatever the catalog. The client loads the table, writes a manifest and a list, commits, loads
again and reads the new list. It parses the whole history three times, and waits for its own tasks in sleeps of 10 ms.

## Making the comparison fair

| choice | why |
|---|---|
| The peer trims its history within each commit | It has no expiry, so a round "at 10 snapshots" would end at hundreds. Expiry by the client would charge it requests that we do not pay. Fresh tables every few commits would time the set-up of S3 clients. |
| Both histories are copies of one engine snapshot | Native commits would fill ours sooner, but their JSON is shorter, which would flatter us. |
| Its pools are sized for the writers | By default it has 2 database connections. |
| No gzip, metrics reports or INFO logs | Each costs only the peer. |
| Its libraries have Maven's `provided` scope, and run in child processes | Nodes inherit the benchmark's class path. |
| Only the limit on bytes is raised | The peer's files would come near it. The limit on reads was raised too until `4cf43e7`, when a load became cheap enough. |

One difference favours us, and stays: our replies are smaller (630 against 787 KB at 1,000 snapshots, 9 against 29 KB at 10).
Our paths are shorter, and our `metadata-log` goes back only as far as the retained snapshots.

## First measurement

One run on an otherwise idle virtual machine: 32 AMD EPYC vCPUs, 125 GB, ext4, PostgreSQL 15.18. It had 18 s of warm-up and 8 s
timed. CPU is in ms a commit; "servers" are the three nodes, and the peer with its database.

| snapshots | | commits/s | p50 ms | p99 ms | servers' CPU | client's CPU |
|---|---|---|---|---|---|---|
| 10 | Tallyhouse | 254 | 238 | 388 | 66 | 11 |
| 10 | reference | 464 | 113 | 148 | 27 | 11 |
| 10 | reference, raw requests | 2,231 | 28 | 48 | 8.6 | 0.2 |
| 1,000 | Tallyhouse | 286 | 203 | 315 | 48 | 28 |
| 1,000 | reference | 184 | 310 | 433 | 97 | 32 |
| 1,000 | reference, raw requests | 186 | 360 | 587 | 55 | 1.6 |

We ran first at each depth, on cold nodes and a cold client, and the peer then found both warm. The host also held back the
machine's CPUs for 236 s in all during the rounds at 10, and 35 s at 1,000. That may be why we were slower at 10 than at 1,000.

## The profile

Flight recordings of the nodes, on a machine that other work kept overloaded, showed no single hot spot.

| | share of Java samples at 1,000 snapshots | what we did |
|---|---|---|
| Encoding replies, over half of it in growing and copying a buffer | 17% | Each version is encoded once, though it is sent three times, and is spliced into a reply with one copy. [Deflated blocks](history-blocks.md) have since replaced this. |
| The S3 front | 15% | Nothing: the peer pays it too. Each successful put built an exception that it never threw; that is gone. |
| Raft and applying entries | 13% | Two log entries a commit, where there were three. |
| Rendering the new list | 12% | Below. |
| Reading the engine's manifests | 9% | Nothing. Most is Iceberg's and Avro's work on schemas, for each file. |

The busiest threads were the JIT compiler's, even after 70 s. A short run charges us three JVMs' warm-up.

## Rendering with the commit

[Tails](rendering.md#tails-a-list-that-is-never-stored) have since replaced this. A commit used to land, and then the load that answers it rendered the snapshot: three reads of the shard (the last rendering,
the snapshot, its changes), a manifest's put, the list's put, and a log entry to record them, one after another.

An engine's commit lands on one known head or not at all, so a small append's rows are known beforehand. The same renderer now
takes them from the commit, and the commit's own log entry records the list. The manifest and the list are stored at once.

- The price is one put between reading the head and committing, in which a native writer can overtake the engine. The engine's own
  window is tens of milliseconds already. Appends of over 128 KB, and all other commits, are still rendered afterwards.
- If the rendering fails, the commit goes on without it.
- If another copy of the request landed first, our list lost, and must not be cached. `RenderingAheadTest` races the two.

| not built | why |
|---|---|
| Serve the engine's own manifest and list | It would save both puts, and is the next thing to try. [rendering.md](rendering.md) has what must first be proved about them. |
| Answer before the rendering is done | The client reads the list one request later, so it would only wait there. |
| Take the hold in the commit's log entry | It saves a read and an entry, but changes the commit command for every writer. |

## Where it stands

**The aim is met at 1,000 snapshots, and missed at 10.** Each row is one run on the idle machine. The first had 25 s of warm-up and 8 s
timed, and 1.2 cores stolen. The second had 22 s and 10 s, and 0.02. Little changed in an engine's commit between them, so take
their difference for the host's noise.

| run | snapshots | Tallyhouse: commits/s, p50 / p99 ms | reference | ratio | servers' CPU ms, ours / theirs |
|---|---|---|---|---|---|
| `6e0ae50` | 10 | 363, 157 / 242 | 579, 93 / 491 | 0.63 | 35 / 22 |
| | 1,000 | 434, 134 / 182 | 186, 312 / 796 | 2.33 | 30 / 96 |
| `4cf43e7` | 10 | 633, 92 / 123 | 673, 81 / 124 | 0.94 | 24 / 19 |
| | 10, again | 725, 79 / 105 | 671, 82 / 149 | 1.08 | 22 / 18 |
| | 1,000 | 490, 116 / 164 | 208, 271 / 904 | 2.36 | 26 / 90 |

The first round pays for compiling the nodes and the client, and the peer then uses both. Repeating the round shows how much.

A CPU profile taken on the nodes at 10 snapshots, on a busy machine, has no hot spot left. Shares overlap, and deep stacks were cut.

| | share |
|---|---|
| The store's writer thread, mostly RocksDB and syncs | 11% |
| Waking and parking threads | 7% |
| Rendering the manifest and list | 5.6% |
| Reading the engine's manifest and list | 5.3% |
| The JIT compiler | 5.3% |

Twice the rate at 10 snapshots is 1,340 commits a second, or 24 ms of the 32 cores for each, of which the client takes 7. We use 22
where 17 would be left with every core busy, and a writer's loop would have to fall from 88 ms to 48, with three puts in a row in
it. Removing all our Avro work would save about a tenth of our CPU. Serving the engine's own files would save two puts of five; we
did not build it, since it gives up the one way of making a list and would still fall short by that arithmetic.

Earlier runs on an overloaded machine (load average 80 to 160) show only that it works. None missed a commit or failed its check.

| | writers | snapshots | Tallyhouse: commits/s, p50 / p99 ms | reference |
|---|---|---|---|---|
| before | 4 | 10 | 11, 317 / 471 | 22, 166 / 224 |
| before | 4 | 200 | 23, 155 / 251 | 34, 110 / 129 |
| before | 12 | 1,000 | 68, 166 / 260 | |
| after | 24 | 10 | 66, 339 / 516 | |
| after | 8 | 1,000 | 32, 230 / 343 | 33, 198 / 1,296 |

## Counting calls

With no hot spot left, the next step was to count what one append asks of other threads and nodes. The counts are from the code, and
`RenderingCostTest` holds the last row to the calls that are really made. The client's own three uploads are not in them.

| a Java client's load, append, load and read of the list | our puts | log entries | reads of the shard | other calls to the store |
|---|---|---|---|---|
| before | 2 | 2 | 6 | 9 |
| tails, and the hold in the commit's entry | 2 in 17 | 1 | 7 | 7 |
| the commit's result carries the table; a load's answer is used for 2 s; small files are fetched without a second check | 2 in 17 | 1 | 3 | 5 |

- The shard checks the head and definition that a snapshot was prepared for, so a commit can start from what the last load saw. A wrong guess costs a second attempt.
  A change without a snapshot must still ask, since one that changes nothing is never checked.
- A hold lasts a twenty-fifth longer than promised, so the read of a list that was held two seconds ago need not hold it again. A load always asks.

The benchmark's writers each keep one table warm, which hid the next cost. Real engines pick any of nine nodes and come back seconds later, so most loads
are cold. Such a load read the hold, the snapshots, the schema, the specs and the sort order one after another, and the list's read then asked for its note.
A load now says what the node knows, and the hold's answer brings the rest: one read for six.

| not built | why |
|---|---|
| Our own Avro reader and writer | Iceberg's spend most of their time on schemas, for each file. But reading was 4% of the nodes' CPU and rendering 2.5%, on a busy machine and without the JIT compiler, and a second implementation of manifests is where wrong rows would come from. |
| Making the new tail from the commit, to save its read of the rows | Other nodes make it from the rows, and the bytes must be equal. Two ways to make it could drift. |
| Not holding the snapshot that a commit's reply shows | PyIceberg scans from that reply, hours later. |

The machine was too busy to compare CPU: between our two runs the client's own cost halved with no change to it. **The aim of 3 ms is not shown, and is not
likely** while the engine's three uploads count towards it. What is left is theirs, the checks that its list, manifest and data file are safely stored, and one log entry.

## What we got wrong

We expected to win at both depths from the start, because a native commit is so much cheaper than the peer's. But an engine's
commit to a short history is the peer's best case: one small file and one row. We read two files, write two, and replicate.
