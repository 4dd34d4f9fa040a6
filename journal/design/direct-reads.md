# Direct reads

## The problem

A grouping of 1,000 rows took 66 ms by psycopg on three nodes, where DuckDB takes 4. A trace showed six HTTP calls inside the node and five synced log entries: the submission, the pin, the checkpoint,
the end and the release. The child ran fourteen statements, which parsed the query four times and defined the table's view four times. All that serves a query that must outlive its worker. A dashboard's query is cheaper to run again.

[The manual](../../docs/guides/queries.md#direct-reads) says what a node does now. The rule of the design is that **a direct read can only succeed or decline.** Every error, refusal and rerun still comes from the queue, so none has a second implementation.

## Options

| question | chosen | turned down |
|---|---|---|
| how the PostgreSQL port reaches the engine | a call with the caller's token, through the same guard, permit and limit | a client that hands requests to the dispatcher in memory. It would keep every route's checks, but still encode JSON, and the dispatcher is tied to a connection. |
| what holds the snapshot | nothing. A file that is collected meanwhile fails the read, which is then queued. | a pin that readers share. A busy table would need a new one every three seconds, and old ones would delay erasure. |
| how a kept answer is checked | one linearizable read of each name's head, as the reader and within its grants. A name that was absent counts too, since `V` may come to mean `"V"`. | notices of commits, which can be lost |
| the record | one command a second for each home shard, with repeats left out for a minute | a row for each read, which is 860 million a day at 10,000 a second |
| a read that turns out long | its files' sizes decide before it runs. Otherwise DuckDB is interrupted after 250 ms of CPU. | ending the process, which costs 2 s of CPU |
| one credential's concurrent reads | they wait up to 250 ms for its process | a process each, as before |

Listings, views' texts and files still come over HTTP, but once for each snapshot. A table of over 16 files or 1 MiB is listed once for each filter too.

## What the child's statements cost

We replayed one query's statements in DuckDB's library, with eight threads, on eight cores of a machine whose load was about 100. So trust the proportions. This was after the views had been cut from four to two, and `DESCRIBE` had gone.

| step | CPU, ms | now |
|---|---|---|
| `BEGIN` | 0.3 | stays |
| the syntax tree | 1.0 | once for a statement |
| a schema and a stand-in view | 1.2 | stays |
| a second tree, and a plan to learn that `id` is no text | 2.1 | gone for a query over one table, whose schema tells (`PlainColumns`) |
| two `SET`s around the plan | 0.9 | gone unless the query can join |
| the plan that prunes and shows DuckDB's faults | 1.3 | once for a statement. It also shows whether the result needs casts. |
| the view over the file | 1.1 | stays |
| the query | 3.0 | stays; it is bound once, and its rows come in the same reply |
| a new connection with three `SET`s | 1.4 | a `ROLLBACK`, 0.3, unless a setting was changed |

No statement costs under 0.25 ms, and a profile of them is flat: the parser, `malloc` and the building of optimizer rules. So the number of statements is what counts.

## Results

These are by psycopg, one query after another, with three nodes and the client on ten quiet cores and 0.07 cores stolen. Each build ran once, in rounds, and the table has each round's median.
The old build's rounds had 200 queries and the new one's 1,000, or 500 for ten files, so the old one was less warm. Neither had stopped getting faster.

| | before | now | target |
|---|---|---|---|
| a new statement that groups 1,000 rows in one file | 60, 53, 52 ms | 17.5, 13.2, 11.6, 10.4 ms | 10 ms: nearly |
| the child's CPU for it, in the last round | 27 ms | 7.7 ms | |
| the same statement again, on the same snapshot | as a new one | 0.9 ms | |
| a new statement over 10,000 rows in ten files | not timed | 15.8, 17.8 ms | |

In a profile of the node during the last case, 28% of its CPU was still the JIT compiler, and 25% the read's own thread.

`bench query --cases SMALL,TENANTS --tenants 80 --clients 16 --nodes 1` ran once, with the node and the generator on ten quiet cores and 0.9 cores stolen from the machine. Its table has ten files, it goes over HTTP, and every answer matched.

| | measured | target |
|---|---|---|
| one new statement after another | p50 26 ms | 10 ms: missed |
| new statements from 80 tenants, each of whose tables gets a commit every 3 s | 165 a second, p99 229 ms | 1,000 on 32 cores: missed |
| eight repeated statements, with the same writers | 418 a second, p50 8 ms | |
| the same on unchanged tables | 7,088 a second, p99 9 ms | 10,000 on 32 cores: not tried |

## What went wrong

A statement that ran again from its kept analysis set its time zone without the process noting it. The connection was then kept, and the next statement ran in that zone. `DirectReadsIT` found it before it was committed.
We had also guessed that the log entries were most of the time. They were most of the waiting, but the CPU is in DuckDB's many small statements.

## What stands in the way

- **DuckDB's own cost for files.** Over ten files, the view and the query alone took 9.6 ms of CPU in the replay, and 6.2 with one thread. The number of threads is locked as a guard, and a switch there and back takes 2.5 ms, so we left it. Its check of allowed directories is another 0.9.
- **Cold code in every child.** Each of the 80 children had run about 40 queries, so its Java was still being interpreted and compiled. We did not profile that run, which used up to 60 ms of CPU for a query, writers included.
- **The node's passes.** Mending still walks the tree about twenty times and splices text. A query that joins, or that compares a text column, still needs a second tree and a probe. One tree that is printed once was not built.
- **What is not kept.** A statement that reads the clock is analysed each time, because its plan prunes by that time. A client that opens a transaction, as psycopg does unless `autocommit` is on, takes the queue. So do Flight and results in JSON.
- **A new process** costs about 2 s of CPU: 0.5 for the JVM that confines it, 0.7 to start the second and open DuckDB, 0.1 for the macros, and 0.55 for the first export to Arrow. An ahead-of-time cache of the child saved 0.3 s, all in the export, and
  took 6 s to make. A dynamic class archive saved the same. We built neither, since 0.3 s in all needs a child that is no JVM.
- **What was cheap in that.** On cores with a load of about 200, the confining JVM took 0.58 s of CPU, and 0.35 s once it ran without a compiler, so it now does. The child took 0.84 s to open DuckDB, and a bare JVM 0.09 s. Each is a median of five.
  The node could confine one of its own threads and start the child from there, which saves the first JVM. But the child's rule for `/proc/self` must be made in its own process, and the filter of system calls would have to allow a fork. We left the wall as it is.
  We also still retire a busy process after `sql.cache-seconds`, because that is what erases deleted values from its memory.
