# Long work beside a backlog of engines

## The problem

After [the window for short requests](intake.md#all-changes-together), commits of 50 to 500 files had a p99 of 0.5 to 2.1 s during a burst of engines, where they had had 0.5. A reader's load had a p99 of 7 to 11 s, and its manifest list doubled that.

We suspected that long work stands back for each tick of writers. **That was not the main cause.** We logged each job's times in a run whose ticks had only 50 writes, and large commits still took up to 2.8 s.
The run had three nodes on eight busy cores, and twelve times the usual share of large commits:

    ./tallyhouse bench mixed --steady --engines-together --rate 150 --burst 700 --history-every 50 --stagger 3 --warm-up 20 --seconds 30 --seed 7

The slowest used 62 ms of CPU in 52 slices, and spent 2.2 s waiting for their turns. A kind of work had 20 ms of credit, and after that each of its slices waited for every other busy kind.
Our own line for "jobs that trickle in after a burst" had made that worse. It judged each tenant by itself, so every small tenant's engines looked like a trickle. A third to a half of all engines used it.
They thus had six kinds' shares instead of three, and the readers for whom the line was meant waited seconds in it.

## What we changed

`EngineBacklogTest` runs the real queue against the backlog of 300 unequal tenants. The last column gives the longest wait in that model with only this change taken out. With all of them, none of these requests waits at all.

| change | without it |
|---|---|
| A kind that has used less than its share has 200 ms of credit. Shares over a long time are as before. | A commit of 100 ms waits 128 ms. |
| Each kind may always have four jobs open. | That commit waits 16 ms, and a manifest list 135. |
| The line for a trickle holds 16 jobs of all tenants together. It opens to every tenant once the whole kind's burst has ended. | A reader's load waits over 6 s. |
| Renderings have three shares, so that they keep up with the loads that cause them. | A manifest list waits 1.2 s. |
| While a tick's uploads wait, jobs that waited over 100 ms to begin do not run. | The model has no ticks, so only the runs below can show this. |

One more run of the command above gave these times on the nodes during the burst, in ms.

| | before | after |
|---|---|---|
| a large commit: mean; slowest | 830; 2,780 | 190; 553 |
| its mean wait to begin; for its turns | 77; 591 | 0; 48 |
| a listing's mean wait to begin | 25 | 0 |
| a manifest list, median at the client | 338 | 147 |
| an engine's load and append, median at the client | 11,059 | 11,723 |

## On 32 cores

We ran `5e4fb92d` and `3ec78c86` alternately. They differ only by those five changes. The load is smaller than the 5,400 engines of the earlier runs, which we have not repeated. Times are in ms, and are a p99 unless marked.

    ./tallyhouse bench mixed --steady --rate 2000 --burst 2400 --history-every 50 --stagger 3 --warm-up 15 --seconds 20

| | before | after |
|---|---|---|
| cores that the host took away | 1.42, 0.01, 0.01 | 0.27, 0.01, 0.01 |
| commit of one file | 58, 36, 47 | 39, 35, 39 |
| its whole write | 143, 95, 109 | 112, 104, 95 |
| all commits in the worst 10 s | 61, 43, 57 | 50, 43, 73 |
| commit of 50 to 500 files | 728, 329, 336 | 126, 253, 113 |
| head | 28, 19, 16 | 21, 22, 26 |
| pin | 29, 14, 15 | 13, 13, 18 |
| listing of 1,000 files | 88, 151, 112 | **238,** 147, 82 |
| create | 122, 73, 118 | 102, 67, 91 |
| a reader's load | 6,517, 2,998, 4,383 | **8,790, 5,849, 4,502** |
| any manifest list | 4,633, 2,951, 4,678 | 875, 1,276, 117 |
| a reader's load with its list | 8,221, 5,968, 5,730 | 8,667, 5,861, 4,542 |
| the same, p50 | 126, 69, 40 | 46, 48, 34 |
| an engine's load and append | 10,854, 7,717, 8,471 | 10,199, 8,344, 7,369 |
| the same, p50 | 4,678, 2,082, 2,361 | 3,254, 3,006, 1,266 |

None of these requests failed, and every run passed its checks. Large commits and manifest lists gained. **The small commit's p99 stayed within its old range,** so we have not shown that the backlog's rest helps it.
We kept the rest because it is part of what we timed, and leaves a tick's one place to large commits and listings. The tail of a load alone was longer in each pair, probably because loads now have a smaller share. With its list, it did not change.

## What we tried or weighed, and left out

| option | why not |
|---|---|
| Open the trickle's line whenever a kind has 128 jobs waiting | A crowd of 300 tenants then used both lines for ever, and `SharedCoresTest` failed: light tenants waited 8 to 13 ms instead of none. |
| The large credit for every kind | A flood spent it in all places at once, and a light create waited 11 ms, against a bound of 4. A kind with four slices waiting now has the old credit. |
| Eight shares for any kind that has no backlog | Not built. A few callers who send huge commits without pause have no backlog, and would take most of the pool from honest engines. |
| Serve engines' commits before any load | Not built again. [An earlier form](one-scheduler.md#the-first-run) put the whole wait into the load, where readers share it, and where it nears the 30 s after which jobs are refused. |
| A heap of 5 GB instead of 3 | See below. |
| A lower level of deflate for manifests | Writing manifests' records, deflate included, is 0.5% of the profile below. |
| Parse a visit's schema once | It is not among the profile's 40 largest parts, the last of which has 0.3%. |
| Run the JIT at a lower priority | Not tried. On full cores it would keep a node's code slow for longer. |

We timed the heaps alternately on 32 cores. The host took 6 to 8 cores away during the first pair.

    ./tallyhouse bench mixed --steady --rate 2000 --burst 2400 --history-every 50 --stagger 3 --warm-up 15 --seconds 20

| in ms | 3 GB | 5 GB |
|---|---|---|
| commit of one file, p99 | 81, 48, 36 | 135, 54, 29 |
| its whole write, p99 | 205, 115, 105 | 358, 106, 98 |
| an engine's load and append, p50 | 9,462, 2,683, 2,503 | 8,569, 1,988, 1,673 |
| CPU for a native write | 8.1, 7.4, 8.0 | 7.8, 7.5, 7.5 |

The larger heap made the median engine about 30% quicker, and did nothing that we could see for the commit. With 2.5 GB of caches and buffers beside it, it would leave almost nothing of a node's 8 GB. We kept 3 GB.

## Where the time goes

We read each thread's CPU from the kernel, for three nodes and the generator on eight busy cores, at 300 writes a second with a burst of 931 engines. This was before the changes above, which reorder work but remove none.

| cores used by | before the burst | in it |
|---|---|---|
| long work | 0.29 | 1.54 |
| the nodes' JIT | 1.22 | 1.17 |
| the generator, with its JIT | 0.25 | 1.29 |
| HTTP and S3 | 0.47 | 0.69 |
| Raft, its log and short queries | 0.61 | 0.60 |
| the store | 0.56 | 0.57 |
| applying commands | 0.27 | 0.46 |
| messages between nodes | 0.10 | 0.29 |
| ZGC's young collections | 0.03 | 0.10 |
| everything | 4.13 | 7.28 |

A sampled profile of one node's Java threads is flat. Its largest parts are RocksDB's point reads (6%), writing to peers (4%) and syncing (4%). An engine's three jobs use about 4 ms for the load, 2 for the list and 10 for the commit.
With the shards, the store and the sockets, **a visit costs the nodes about 37 ms** without the JIT, in code that is not yet fully compiled. It costs the generator 12 ms more.

## How far each missed target is from the limit

These estimates are for 32 cores at 3,000 writes a second, where about 13 cores are spare outside the ticks.

| target for p99 | the limit at today's costs | what stands between |
|---|---|---|
| a commit in 15 ms; a head in 10; a pin in 12 | About 1.5 ms, for two round trips and a sync | They wait for cores in a tick, which fills the machine. |
| a whole write in 30 ms | 60 ms, since a tick is 1,000 writes of 2 ms each | The window makes that wait fall on the upload, which is why a whole write is so much slower than its commit. A write must cost under 1 ms to meet the target. |
| a commit of 500 files in 150 ms | About 100 ms: 60 of CPU on one thread, and 24 round trips | A third of them fall on a tick, where each round trip is as slow as a small commit. |
| a listing in 40 ms; a create in 50 | 2 to 5 ms of CPU at the gateway, and four to seven round trips | The same. |
| an engine in 1 s, and 3 ms of CPU | 15 s for the last one: 5,400 visits of 37 ms on 13 cores | A visit must cost under 12 ms. Its three uploads and its commit alone cost more than 3. |
| a reader's load and list in 40 ms | 6 ms of CPU, and about ten round trips | One reader in fifteen comes within the burst's four seconds, and sends just what an engine does. So the p99 is an engine's. Later readers now pass the backlog in the model. |
| 30,000 commits a second to one table | 12,000, since one thread applies each in 83 µs | See below. |

We profiled one table at 8,000 commits a second on one node. Of the applying thread's time, checking the commit takes 19%, writing its rows 16%, finding its request key 15% and handing rows to RocksDB 13%.
A free look-up of keys would thus give 14,000 a second, so we left it alone. The target needs 33 µs, which means applying a table's commits in batches.
