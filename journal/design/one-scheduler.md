# One scheduler for a node

## The problem

[Fair shares](fair-shares.md) counted requests in slots at the gateway, and steered the number of slots to keep the cores 85% busy. When 6,000 stock engines
loaded and appended within 4 s, beside 3,000 native writes a second, 9,800 to 13,900 small commits a run were refused. Three things caused that.

- Short and long requests waited for the same slots, and the short ones had the least patience. So the cheapest requests were refused first.
- A slot was a guess from the route. A load costs 0.3 ms on a warm node and 10 ms on a cold one, and a rendering was admitted as one small GET.
- Loads, engines' commits and renderings ran on the JDK's own carriers of virtual threads. Those are never preempted, so a head or a pin waited behind them.

`BurstTest` shows two of these without a cluster. Both of its cases failed on the old queues: most of 300 listings got 429, and 300 loads that compute kept
another tenant from being served at all.

## What we wanted

Short work runs at once. Long work runs in slices of about a millisecond, on a pool smaller than the machine, by tenant in turn, and is charged the CPU time
that it used. It holds no place while it waits for a shard or a disk.

## How to slice blocking code

We weighed these by reasoning, and built only the last.

| option | verdict |
|---|---|
| Rewrite long work as steps that return futures | It touches every handler, and Iceberg's and Parquet's writers block by design. |
| A platform thread for each job, and a semaphore of places | Threads have CPU clocks, but every wait would have to give its place back by hand. One that we missed would hold a place for seconds. |
| Virtual threads on the JDK's carriers, and a semaphore | The same, and a virtual thread has no CPU clock. |
| **Virtual threads on carriers of our own** | Any wait frees the carrier, and the carrier's clock gives the CPU time of each slice. |

JDK 25 has a constructor for this, but does not export it, so a node needs `--add-opens=java.base/java.lang`. The launcher accepts no other JDK, and
`SchedulerTest` fails on one that lacks the constructor.

Reading `VirtualThread`'s source showed three traps before we met them.

- **A lock's next owner must not wait its turn.** When a lock is released, only its first waiter is woken. If that is a heavy tenant's job, a network thread
  behind it would wait for that tenant's turn. So a job takes its turn only when it has given way or has waited for a future. Any other wake-up goes first.
- **A job must never be parked on the scheduler's own lock,** since the carriers need that lock to run it again. The JDK pins a virtual thread while it
  hands a task to a scheduler. So all that jobs do under the lock, even queueing a new job, happens inside that call.
- **Some code never gives way,** such as a Parquet footer's encoder or a read from a child's pipe. When every running slice is over 2 ms old, one more may
  start, for a tenant that has none running.

## Why the pool is not enough

In the [profile of a burst](history-blocks.md#what-a-burst-still-costs), under a third of the CPU is spent on the thread of the request. The rest is in the
shards, the store and the sockets. A pool of one place could still start 3,000 creates a second, which cost eleven cores elsewhere. So the scheduler also bounds the jobs
that have begun, at eight for each place, and refuses only jobs that have not. A query that long work sends is long work at the shard's leader too.

A tenant has one line for each kind of work. With one line for all, a large tenant's readers and large commits would wait behind its own engines for a whole
burst. The price is that a tenant which floods a node with five kinds of work gets five shares.

## What to steer by

| signal | verdict |
|---|---|
| How busy the cores are | At 85% a node has the tail of a busy node, and at 50% honest work waits beside idle cores. |
| Small requests' latency | It needs a quiet value, which differs with every disk. |
| How late a sleeping probe wakes | Linux lets a thread that mostly sleeps go first, so the probe is on time while a busy network thread waits. |
| **The time that the network threads spend runnable but not running** | The kernel counts it, in `schedstat`. It is the delay itself, and covers other programs too. |
