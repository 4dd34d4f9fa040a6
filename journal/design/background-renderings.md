# Rendering in the background

## The problem

A large table's first manifest list takes seconds or minutes. It was rendered by the request that asked for it, on each node that was asked, and [other requests waited without a bound](../bugs/dead-readers-held-the-renderings-width.md).

## What we built

- `RenderingQueue` runs a table's renderings one after another, in a job that belongs to no request. Requests for one list share one order. An order that has not begun goes with its last waiter, and one that has begun is finished, since the client's next try needs it.
- `LongWait` takes a waiting job out of the scheduler's width after 250 ms, and refuses it when its client has left or ten minutes have passed.
- A rendering of over 5,000 new files takes its place among the node's four before it reads anything. Waiters no longer bound how many renderings there are, so one that waits must hold no memory.
- `ChosenRenderer` passes such a rendering to the node that ranks highest for the table. The message is the relay's old one, so nothing new is sent. If that node fails, the asker renders.

## Options that we did not build

| option | why not |
|---|---|
| Render on the shard's leader | It spares the files' trip, but the leader's cores are what a busy table's commits and listings already wait for, and leaders change. |
| Send all of a large table's reads to one node | Its small renderings would then run one at a time for the whole cluster. |
| Begin at the load, or in maintenance | The first gains milliseconds. The second renders and holds tables that no engine reads. |
| Answer 503 at once, and let clients come back | Stock clients try only a few times. They are told to wait long instead. |
