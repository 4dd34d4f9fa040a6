# What an engine's load and append cost

## The problem

In the mixed load, 6,000 engines each load a table, read its manifest list and append, all within 4 s. The target is 3 ms of CPU for each.

We recorded the CPU time of three nodes during `bench mixed --steady --rate 30 --burst 300`. They shared four cores with other work, and their code was
not fully compiled, so only the proportions mean much. In the 20 s around the second burst they used 32 s:

| | s | mostly |
|---|---|---|
| A history, on the node that loads it | 1.7 | a JSON generator and a map for each snapshot, then deflate |
| The same history, on the shard's leader and in its reply | 1.5 | parsing each snapshot only to serialize it again |
| Lists and their tails | 1.7 | setting up Iceberg's writer; a third was the commit rendering its parent's list again |
| Reading the engine's Avro | 1.1 | parsing each file's schema twice, and planning a reader for it |
| Applying commits, native ones included | 0.9 | |
| Writing replies | 0.5 | |

The rest was the store, replication, sockets and the nodes' own timers, with no part that stood out.

## What we changed

1. **Avro readers and writers are prepared once for each schema.** Iceberg's classes for manifests work out their schemas for each file. We now keep the
   parsed schema and the library's readers and writers of records, and pass checked blocks straight to them. `ManifestCodecTest` compares our bytes with
   those of Iceberg's own writer, since earlier releases promised manifests by their hash.
2. **Runs** replace most small stored manifests. [Rendering](rendering.md#runs-manifests-that-are-derived-and-shared) describes them.
3. **The shard copies snapshots from their rows unparsed,** and the node writes their JSON without a generator.
4. **The caches evict what was used least recently.** A full Caffeine cache turns away an entry that has been used once. In a burst every table is used
   once, so a commit could fetch again the history that its load had just fetched, and its reply a third time.

## What each gained

A throwaway program measured its thread's CPU against a catalog and a store in memory, with tables of 30 columns. Old and new ran side by side on a
machine with a load average over 200, and the commit's path was not yet fully compiled. The first run of the new code also had a profiler on, and we stopped the third of the old before it ended. Each row
mostly shows one change, but we did not build the changes apart. Times are in µs.

| | change | before | after |
|---|---|---|---|
| an engine's commit | 1 | 2,794, 3,185 | 1,964, 2,239, 2,406 |
| an engine's list, with its tail | 1 | 1,273, 1,455 | 1,075, 1,212, 1,353 |
| a list after 48 native appends, where puts cost nothing | 1 and 2 | 3,779, 4,225 | 2,946, 3,136, 3,428 |
| a node's first load of 1,000 snapshots | 3 | 7,211, 7,754 | 6,684, 4,444, 5,841 |

The fourth change shows only when the caches overflow. `RenderingCostTest` counts the fetches that it saves, and we did not time it by itself.

## A burst

```
./tallyhouse bench mixed --steady --rate 200 --burst 2400 --history-every 50 --stagger 5 --warm-up 10 --seconds 20
```

About 2,450 engines come within 4 s. We ran `5234f054` and `b49df054` alternately on 32 cores. No request was refused, and every run passed its checks.
Times are in ms.

| | before | after |
|---|---|---|
| cores that the host took away | 0.4, 2.3, 0.0 | **3.4**, 0.0, 0.0 |
| an engine's load and append, p50 | 4,119, 6,500, 4,133 | 4,084, 1,692, 1,765 |
| its p99, where the target is 1,000 | 8,487, 10,306, 8,708 | 8,724, 5,640, 5,517 |
| its commit alone, p50 | 118, 272, 183 | 106, 46, 47 |
| a native commit of one file, p99, where the target is 15 | 19, 28, 15 | 31, 18, 17 |
| the slowest of 7 to 19 creates | 145, 158, 124 | 178, 43, 46 |
| cores used by the nodes | 10.6, 9.6, 10.7 | 9.5, 8.5, 8.8 |

**The targets are missed by far.** In the quiet runs the nodes saved about 16 ms of CPU for each engine. All that they used comes to about 68 ms an engine,
but that includes the native writes, their idle work and compiling, since this is a new cluster's first burst. We have not measured a warm cluster.

Nearly all of an engine's time goes to its load, most likely in the queue. Each load here is a node's first sight of a history, which alone costs more than the target
of 3 ms, half of it in zlib. [The second pass](#the-second-pass) took that up.

## What we tried or considered, and did not keep

**A deflater of our own.** After the third change, zlib was about half of a first load. Snapshots' texts are so alike that we expected a matcher which tries
the last record's distance, with fixed codes, to be five times as fast. It was less than twice as fast, and larger. These are for 1,000 generated snapshots, in four
alternating rounds on a shared machine.

| | zlib, µs | ours, µs | zlib, KB | ours, KB |
|---|---|---|---|---|
| with engines' random ids | 2,621 to 3,032 | 1,378 to 1,786 | 86 | 113 |
| with our own ids | 2,179 to 2,209 | 1,433 to 1,525 | 64 | 78 |

Writing each match in one step changed little. About a millisecond did not seem worth larger replies, fewer cached histories and a compressor to maintain.
The commit "Try a deflater of our own for history" has the code, and the next one removes it.

**One command that holds and loads** was not built. Every replica applies a command, so all three would read the history, on the thread that applies
commits. An engine's own commit already holds the head, so its next load is one read. Only a reader of a table that others write pays for the second call.

**DDL without its rehearsal, or without waiting for the settlement,** was not built either. The rehearsal is one read among ten calls, and without it every
create of a taken name would use up an id. The settlement writes the audit entry, which a user expects to find once the reply has come. We only removed two
reads from a create's reply, which fetched the schema, the spec and the sort order one by one.

## The second pass

### Where a visit's CPU goes

The first profile had left out the JVM's own threads. So we read each thread's CPU from the kernel, on three nodes that shared four busy cores, with 30 engines a second. These are shares of two
consecutive half minutes. The cores were saturated, and the nodes' idle work is included.

| threads | share | mostly |
|---|---|---|
| The JIT's compilers | 32%, 40% | |
| Long work | 24%, 20% | history, then the shards' queries, rendering and importing |
| Raft, its log and its reads | 11%, 9% | about seven reads and three commands a visit |
| The store | 7%, 7% | three uploads, four look-ups by quorum and three reads |
| HTTP and S3 | 5%, 5% | six requests |
| Messages between nodes | 5%, 5% | sockets and signatures |
| Applying commands | 5%, 3% | |
| The collector | 1%, 2% | |
| Timers and the rest | 10%, 9% | |

We had taken a history for most of a visit. A sampled profile put it at about a fifth of what is not compiling. The largest part of a first burst is the compiler, and most of the rest runs in code that it has not reached.
**We never got these nodes warm:** after three minutes the compilers still had that share. So the cost of a visit to a warm cluster is still not measured. The generator shares its tokens and connections, so sign-ins are
not in these figures either.

A visit has three uploads and a commit, and a native write, with one of each, costs 2 ms. So no change to the Iceberg code alone can reach 3 ms.

### What we changed

1. **A history is [written straight from the rows](history-blocks.md#writing-straight-from-the-rows),** which halves a node's first load and allocates a fifth as much.
2. **A load brings the newest note of a list,** even an older one. The list is then drafted without asking for that note or for the snapshot.
3. **A node that is asked for a list without a load** gets the schema, the spec, the snapshot and the note with its hold. That was five reads.
4. **A node keeps the small manifests that were just uploaded through it.** A stock engine uploads through the node that it loaded from, so its commit saves two look-ups by quorum and two reads.
5. **A small data file's footer is read without a second look-up.**
6. **A node remembers its holds for 15 s instead of 2,** and by snapshot. A queue of over 2 s used to add two reads to each visit, just when the node was busiest.
7. **A reader that a commit has overtaken** [renders only its own list](rendering.md#walking-backwards).

`RenderingCostTest` counts the calls of 2, 3, 4 and 7. Only the first change was timed by itself.

### The burst again

```
./tallyhouse bench mixed --steady --rate 200 --burst 2400 --history-every 50 --stagger 3 --warm-up 8 --seconds 20
```

We ran `140bbb3a` without and with these changes alone, alternately, on 32 cores. It is a new cluster's first burst. Nothing was refused, and every run passed its checks. Times are in ms.

The first comparison lacked change 3, and gained less than we expected. A profile then showed why. The generator sends each S3 request to a random node, and asks for no gzip with a commit. A stock engine uses the one
endpoint that its load named, and always accepts gzip. Two thirds of the lists were therefore rendered elsewhere. The commit then noted its parent's list a second time, which was a mistake in change 2 that we have mended.
For the second comparison we made the generator act as stock engines do, on both sides. We did not keep that, so that figures stay comparable with earlier ones.

| | random nodes, before | after | as stock engines, before | after |
|---|---|---|---|---|
| cores that the host took away | **2.3**, 0.0, 0.4 | 0.1, 0.0, 0.0 | 0.0, 0.0, 0.0 | 0.0, 0.0, 0.0 |
| cores used by the nodes | 10.1, 8.2, 9.4 | 8.2, 7.5, 7.9 | 8.8, 8.6, 8.9 | 7.1, 7.5, 8.0 |
| an engine's load and append, p50 | 4,915, 1,379, 2,552 | 2,660, 1,948, 2,204 | 1,719, 1,185, 1,912 | 843, 1,003, 1,835 |
| its p99, where the target is 1,000 | 9,347, 5,652, 5,882 | 5,243, 4,674, 5,087 | 5,661, 5,374, 5,341 | 4,432, 4,006, 4,829 |
| its load alone, p50 | 3,758, 775, 1,744 | 233, 93, 160 | 1,579, 939, 1,604 | 78, 103, 117 |
| its commit alone, p50 | 483, 146, 268 | **1,672, 1,507, 1,492** | 42, 64, 73 | **540, 637, 1,139** |
| a native commit of one file, p99 | 36, 14, 15 | 19, 13, 13 | 15, 16, 14 | **38, 18,** 15 |
| the slowest of 12 to 28 pins | 25, 11, 11 | 9, 10, 8 | 13, 12, 11 | **28, 18, 18** |

The nodes saved about 10 ms for each engine, and all that they used still comes to about 60. **The targets are missed by far.** In the second comparison, short requests' tails were worse, and we do not know why.

The wait has moved from the load to the commit. Probably that is because each kind of work has an equal share, and a load is now the cheaper. A node has room for about 300 of the benchmark's histories, which is fewer than before,
so in a longer backlog a commit fetches its history again. Serving a tenant's commits before its loads is the next thing to try.

**Less inlining** (`-XX:FreqInlineSize=100 -XX:InlineSmallCode=1000 -XX:MaxInlineLevel=9`) about halved the optimizing compiler's CPU. It made a warm native write 5% dearer, so we kept the defaults.
