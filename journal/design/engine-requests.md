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
