# Small queries, from many tenants and beside long ones

## The problem

A tiny query took 65 ms. With 50 tenants one node answered 1.4 a second, because it kept only eight processes and a new one cost 2.5 s of CPU. A dashboard waited 35 s behind twelve long models.

## What changed

| change | what it gains by itself |
|---|---|
| Idle processes are kept up to an eighth of the memory, and there are more spares while many are taken | keeping 64 had given 27 queries a second for 1.4 |
| The child starts no logging | 2.3 s of CPU for 2.8 at its start, in one run on a busy machine |
| DuckDB is opened with one thread, and there is one native handle for each signature | not measured. A child had begun with 175 threads on 32 cores |
| Our own statements are run without being prepared, unless they have a semicolon | a `SET` takes 0.2 ms for 0.8, and a `DESCRIBE` 1.8 for 3.9. A query makes about fifteen |
| A result of up to 4 KiB stays in the query's row | a write and a read of the store; not timed |
| The client waits for the end in the request that submits | a request; not timed |

With all of them, `bench query --cases SMALL,TENANTS` gave these in three runs. One node and the generator shared 8 quiet cores, and every answer matched.

| | measured | target |
|---|---|---|
| a grouping over ten small files, p50 | 38, 41, 40 ms | 15 ms: missed |
| 50 uneven tenants, eight clients | 90, 96, 100 a second | 200: missed |
| a tenant's first query, two new tenants a second | p50 127, 122, 127 ms; worst 834, 932, 759 | 300 ms: met only at the median |

On a busy machine, and before the statements went unprepared, the child used 47 ms of CPU for a query that plain DuckDB ran in 10. The query is parsed or bound five times: to check it, to describe it, to prune, to
prepare and to execute. DuckDB's check of allowed directories made 550 `readlink` calls. Describing from the plan that pruning makes is the next step.

We tried the JDK's ahead-of-time cache for the child. Its two JVMs then started in 2.2 s of CPU for 3.1, but making the cache took 7.6 s on each worker and needs a class path of jars. We left it out.

## A dashboard beside long models

| option | against |
|---|---|
| guess a query's cost from its plan | a join of small tables can run for hours, and planning needs a slot too |
| keep a slot for short queries only | it is idle on a worker that has only models, which then lose a quarter of their slots |
| pause or preempt a model | a paused one keeps its memory, and a preempted one loses hours |
| **run a waiting read for two seconds in an extra slot** | a long read wastes those seconds, and its process |

There are trials only while long queries hold the regular slots, or a crowd of short queries on a slow machine would have its processes killed again and again. The two seconds begin once the
query has its process. Reads are tried in the order of how many their tenant already had waiting, so one tenant's hundred long reads do not delay another's short one. Writes get no trial, since one that had begun to commit could not be taken back.

We have no time for this case. Our one run of `bench query --cases MODELS`, with twelve slots on four cores that tests shared, had not ended after 170 s, and we did not find out why.
A read has only one trial, so a short one that overload stretched past two seconds waited for a regular slot. A trial now goes on until its process has had a second of CPU,
for up to 20 seconds. We never proved that this was the cause: the case also ran 550 queries on starved cores, and now runs at most 150.
It now finishes. With three nodes and twelve models on three cores, five small queries took 540 ms at the median, against a target of 200.

Short reads have since been [taken out of the queue](direct-reads.md).
