# An engine's visit on one node

## The problem

An engine's *visit* is a load, a read of the manifest list, three uploads and a commit. It cost the nodes 34 ms of CPU and 6 MB, against a target of 6 ms.
On 32 cores, with 3,000 native writes a second, a burst of 5,410 visits took over 35 s to drain, and 1,023 of them failed. **The targets are still missed by far.**

## Why a burst drains more slowly than its CPU explains

In that run the nodes used 17 cores and the generator 2, yet only about 130 visits a second ended. This is from reading `RunQueue` beside those figures, and not from a trace.

- Any 20 ms in which network threads wait for a core cuts long work's ceiling by a quarter, and it regains a hundredth each 20 ms. One crowded tick in 30 thus holds a node at its least width: 3 places and 24 open jobs.
- A backlog rests altogether during each tick of writers.
- Loads and commits have one share each of those places. Maintenance and renderings have three each, and shards' queries eight.
- A commit that waited over 15 s found neither its hold nor its history on the node, and fetched both again.

We did not widen the pool. It takes cores from native commits unless the kernel enforces a lower priority, and on 10 cores the least width does not bind, so we could not time it.
There a burst leaves 0.4 cores idle, and is bound by CPU.

[We later reproduced it and changed it.](engine-bursts.md)

## Where the visit is served

| option | why not, or why |
|---|---|
| At the table's leader | Not built. The load and the commit would each be passed on, with the reply's history, and a commit would gain a new way to end in doubt. One table's readers would all meet on one node. It would spare the history's trip between nodes, about 1 ms in our profile. |
| **At the node that served the load** | Stock engines already send it everything, unless a balancer is between. The load and the commit each make one call to the leader, as they would have. |

The session token names that node, and `VisitRelay` passes it the reads of lists and a note of each upload. If it has gone, the front renders the list, and the commit asks the store as before.

| calls in a visit to a table that has a hold and a note, with S3 requests spread over the nodes | before | after |
|---|---|---|
| reads of the shard | 3.9 | 1 |
| look-ups in the store; reads of it | 2.5; 2.4 | 0; 0 |
| renderings of the list | 1.7 | 1 |
| commands | 1 | 1 |

The first column is from a profile of the mixed load. The second is what `RenderingCostTest` counts on one node. A table's first visit also looks its name up, and has two more commands: the hold and the list's note.

## What each change gained

1. **The relay, with receipts.** A note has the upload's receipt, so an engine's data files need no look-up and no footer, as a native writer's need none. Multipart uploads are noted too, since PyIceberg makes no others.
2. **A load brings up to 64 of the newest files.** The shard guesses their range from the last note. Our first form used them only if that range covered the tail's, and so missed every table with an empty snapshot. A count that agrees is proof enough.
3. **Manifests are encoded straight from the entries,** with the same bytes. That includes the order of a `HashMap`, and Iceberg's dropping of split offsets beyond a file's end, which only the comparison with its writer showed us.
4. **Stored manifests are deflated at the fastest level.**
5. **A history's rows are skimmed without `CodedInputStream`.** We could see no gain.

A throwaway program measured its thread's CPU against a catalog in memory, on a new node each time, with 30 columns and 1,000 snapshots. It is one run each on a machine with a load average of 60, and the second had a profiler on.

| | change | before | after |
|---|---|---|---|
| a first load, with gzip | 5, and the first form of 2 | 2.3 ms, 1,962 KB | 2.4 ms, 1,873 KB |
| a list with a tail of 8 files | 3 | 1.6 ms, 818 KB | 1.2 ms, 490 KB |
| a list and its run of 60 files | 3 | 2.7 ms, 2,609 KB | 2.4 ms, 1,676 KB |
| a first rendering of 40,000 files, for each | 3 and 4 | 523 µs, 332 bytes stored | **34 µs,** 384 bytes |

We did not time 3 and 4 apart. The other rows suggest that nearly all of the last is zlib's highest level, on bounds that are mostly zeros. We had dismissed it as 0.5% of a profile in which no table was large.

We then ran `4c02d3cf` without and with these changes alone, once each, on 10 cores with 0.05 stolen, while the machine's other cores were full. The generator was altered to send its burst every 10 s, so there were five.

    ./tallyhouse bench mixed --steady --rate 50 --burst 700 --history-every 50 --stagger 2 --warm-up 5 --seconds 50 --seed 11 --set iceberg.cache-bytes=100000000

| in ms | before | after |
|---|---|---|
| a visit in a burst, p50 | 1,108 | 211 |
| its p99 | 6,451 | 6,210 |
| a manifest list, p50; p99 | 69; 962 | 23; 303 |
| an engine's commit, p50 | 543 | 57 |
| a native commit, p50; p99 | 10.7; 81 | 6.6; **101** |
| cores used by the nodes | 5.54 | 4.77 |
| long work's CPU in three later bursts, for each visit | 17 | 13 |

The nodes saved about 11 ms for each visit, the JIT included. The p99 did not move. We take it to be the first burst's, which runs in code that is not yet compiled.

## Readers in a burst

A reader's load is the same request as a scheduled writer's. Only its credential can tell them apart, so loads and lists of the role `read` have queues of their own. In `EngineBacklogTest` such a load does not wait at all. Its list waited 337 ms until it had its own queue too.
**The mixed benchmark's readers use a credential that may write, and so gain nothing.**

We also tried three shares for engines' commits, so that a visit that has begun ends soon. In the model some commits still waited 8 s, and others no longer rested during a tick. We took it out.

## Large tables and many schemas

A first list is still rendered within the request for it. pyarrow gave up on that after 3 s, so the load of a table with over 10,000 files now tells PyIceberg and Java how long to wait.
Stock PyIceberg then read one row among 500,000 files at its first attempt, in 19 s, on eight cores of a machine with a load average near 200.
Beginning the rendering at the load would gain only milliseconds. To be ready earlier, maintenance would have to render and hold every large table, whether or not any engine reads it. That is not built.

A table that gains columns lists every schema that a retained snapshot names. Showing old snapshots under a newer schema would change what time travel returns, so the document keeps its size.
A new node now reads eight schemas at a time instead of one, and a compressed reply has each deflated once by zlib. `RenderingCostTest` holds that reply under a fifth of the document.

## What stands in the way

These are for each visit in the later bursts above, with 0.7 native writes and the nodes' idle work included.

| | ms | what would cut it |
|---|---|---|
| the optimizing compiler | 25 | A node sees each step of a visit only some thousand times in a burst, so most run in profiling code. A warm-up must include visits. |
| long work | 13 | Nearly 4 is the history: read, listed, and written twice. The rest is flat. |
| HTTP and S3 | 6 | The generator takes a commit's reply uncompressed, which is 620 KB. Stock engines ask for gzip. |
| the store | 5 | Two of the three uploads are manifests that nobody keeps. |
| Raft, its log and applying | 9 | |
| messages between nodes | 3 | |

- **History stored deflated in the shard** is the only way to make a first load cheap. It is not built. It needs a form for each edition and for guarded names, and a story for the rows of earlier releases.
- **Holds still cost four rows for each snapshot that is loaded.** A second floor would cost none, but would keep a day's garbage for a table that is loaded once a day. Holds of ranges, one an hour, would suit both. They need expiry to keep a range's rows in place.
