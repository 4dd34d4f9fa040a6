# Rendering in the background

## The problem

A large table's first manifest list takes seconds or minutes. It was rendered by the request that asked for it, on each node that was asked, and [other requests waited without a bound](../bugs/dead-readers-held-the-renderings-width.md).

## What we built

- `RenderingQueue` runs a table's renderings one after another, in a job that belongs to no request. Requests for one list share one order. An order that has not begun goes with its last waiter, and one that has begun is finished, since the client's next try needs it.
- `LongWait` takes a waiting job out of the scheduler's width after 250 ms, and refuses it when its client has left or ten minutes have passed.
- A rendering of over 5,000 new files takes its place among the node's four before it reads anything. Waiters no longer bound how many renderings there are, so one that waits must hold no memory.
- A front that relays a read first waits for any call that it still has open for the same file, since the other node cannot tell that a client has left. Our first form gave it that call's answer, which could be a 404 from before the snapshot existed.
- `ChosenRenderer` passes such a rendering to the node that ranks highest for the table. The message is the relay's old one, so nothing new is sent. If that node fails, the asker renders.

## What it gained

Three nodes were confined to three cores. 450 readers, a third at each node, asked for the first list of a table with 30,000 files of 100 columns, and each hung up and asked again every second.
Meanwhile the same tenant appended to a small table and read its lists. Each column is one run, and all readers got the same bytes.

| | 0.6.0 | with these changes |
|---|---|---|
| the last reader had its list after | 10.6 s | 7.9 s |
| the nodes' CPU until then | 31.7 s | 22.9 s |
| the small table's slowest list | 6.4 s | 0.95 s |

On 14 cores the rendering took 2.3 and 2.4 s, and that slowest list 0.80 and 0.27 s.

**This is probably not why loads of the largest table failed on nine servers.** A later run there showed them refused at the table's leader, as long queries that had waited.
We gave three nodes that table alone at its full size and rate, with a thirtieth of the other tables. None of its 197 loads failed, and a list cost about 14 ms of CPU, mostly to rewrite manifests that had lost files to compaction.
An eighth of that planned a new Avro reader for each block of over 8 KB. A reader is now used again unless a single record was that large; we did not time it again.

## Options that we did not build

| option | why not |
|---|---|
| Render on the shard's leader | It spares the files' trip, but the leader's cores are what a busy table's commits and listings already wait for, and leaders change. |
| Send all of a large table's reads to one node | Its small renderings would then run one at a time for the whole cluster. |
| Begin at the load, or in maintenance | The first gains milliseconds. The second renders and holds tables that no engine reads. |
| Answer 503 at once, and let clients come back | Stock clients try only a few times. They are told to wait long instead. |
