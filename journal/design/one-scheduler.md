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

## What the model found

`SharedCoresTest` runs the real queue on a model of eight cores. Five of its first 14 cases failed.

- **Widening by one place each tick kept the cores crowded for a quarter of the time,** which would have been all of a p99. The width now falls by a quarter and
  regains 1% a tick, and the cores are crowded for under a twentieth.
- **A member of a crowd looked light.** It begins a job so seldom that the queue of slices had forgotten it, and a really light tenant waited up to 354 ms. A job now brings
  along its tenant's standing among those that wait to begin.
- **The width grew while the pool was the limit,** so 256 jobs were open for six places.

## The bounds of the old tests

Some tests came back looser with the scheduler. A reviewer who had not written it (a model) restored the bounds of `f414e311`, and kept each one that is missed as a known bug.
All but the shares of CPU were [later met](intake.md).
All figures are from the models. A pair is for one flooding tenant and for 300.

| | old bound | scheduler |
|---|---|---|
| slowest refusal of a commit sent after 2 s of overload | 120 ms | at once |
| the same from the start, which the old test did not measure | | 2,014 and 2,020 ms |
| commits done, of those sent from 2 s to 7 s | over 49,500 | 38,285 and 42,586, since the backlog is served first. Met after 4 s |
| most under way after 2 s | 100, which that test set as the slots | 16,670. After 4 s, 511 and 4,801 |
| two heavy tenants' commits from 2 s to 12 s | 39,000 to 41,000 each | 38,514 and 34,451. Met after 4 s |
| CPU of a flood of short commits over that of large ones | 0.5 to 2 | met if the flood fills three threads; 6.4 cores to 1.5 if it fills eight |
| first refusal in a flood of large commits | within 18 s | after more than 30 s |
| cores that one tenant's listings use on an idle node | over 90% | three quarters |
| a light tenant's wait to begin | none | none beside short commits. Beside two floods of long work it waits, up to 4 ms over all its slices |

The model of the cores takes a flood of short commits to be threads that never sleep, and assumes that the kernel shares the cores equally among threads.
We have not measured how many threads a real flood fills.

## The first run

```
./tallyhouse bench mixed --steady --engines-together --rate 3000 --history-every 10 --seconds 60
```

We ran `120c8789` and `b132b1be` alternately on 32 idle cores. They differ by the scheduler together with the fair queues of the leaders and the store, which we did not time apart. Times are in ms.

| | slots | scheduler |
|---|---|---|
| native commits missed, of 180,000 | 11,474, 9,220, 12,309 | 5, 5, 9, all of 50 files or more |
| commit, p50 | 20, 24, 23 | 6.3, not recorded, 7.2 |
| commit, p99, where the target is 15 | a miss | 114, 113, 122 |
| whole write, p50 | 134, 144, 118 | 19, 20, 23 |
| whole write, p99 | a miss | 218, 224, 229 |
| head, p99 | 3,097, 3,418, 3,635 | 62, 69, 86 |
| listings missed, of about 4,700 | 181, 177, 195 | 79, 115, 107 |
| compaction at the end: tables due | 741, 580, 800 | 17, 31, 33 |
| engines' appends missed, of about 5,400 | 11, 4, 0 | **2,372, 2,395, 2,445** |
| an engine's append, p50 | 17,187, 16,605, 16,753 | **23,331, 23,347, 24,592** |

Short work was spared, but **the engines were refused in its place.** The first run with the scheduler also failed its check, since one manifest list got a 404. `0f17aab9` has since mended one cause of that, which may have been this one.

One node's metrics showed the pool at its floor of two places for the whole burst, using 1.5 cores, with about 550 jobs waiting. Its network threads waited
50 to 120 µs for a core at each wake-up outside the burst, and up to 365 in it. So the threshold of 250 does separate the two, although it was a guess.

We had guessed 25 ms of CPU for an engine, and so a burst of 10 s. The nodes' totals suggest nearer 150 ms, and the slots too needed over 30 s for their last engines. No order of
service makes that fit in a patience of 20 s. We changed five things, and timed them only [with all other changes](#all-changes-together).

- A job may wait 60 s.
- Kinds of work now take turns, and tenants within each kind. With one level of lines, a large tenant's listings, creates and large commits each had one share in 500.
  In the model such a tenant's listings waited 17 s, and now wait under 250 ms. Two wrong tries came first. One left the queue of slices flat, and gave 9.8 s.
  The other forgave a kind's debt whenever it was served, and gave cheap requests 0.42 of the share of dear ones.
- Loads no longer start behind other work. That let a burst's first engines finish early, but put the whole wait into one request, and readers' loads with it. `b132b1be` has that rule.
- The floor is a tenth of the cores, if that is over two, since long work used up to 1.6 cores outside the burst.
- The pool does not shrink while it gets less than one core. On a machine with a load average of 300, a torture run's engine commits took 8 s against 0.4 for native ones, and none won its race.
  We did not prove that the shrinking caused that.

The commit's p99 is still over seven times its target. We have no profile of it.

## All changes together

We ran the command of the first run on `f414e311`, which has the slots of 0.3.0, and on `7fa73c06`, alternately on 32 idle cores. **These runs time all of the round's changes together:**
the scheduler with the five changes above, the chunks, the write path and the cheaper engine requests. Times are in ms unless marked. All six runs passed their checks, and no manifest list failed on the new code.

| | before | after |
|---|---|---|
| cores that the host took away | 1.60, 0.09, 0.08 | 0.46, 0.47, 0.15 |
| native writes missed, of 180,000 | 9,450, 9,294, 10,002 | 0, 0, 0 |
| commit, p50 | 18.0, 13.7, 15.6 | 6.2, 5.7, 5.1 |
| commit, p99, where the target is 15 | a miss | 95, 96, 85 |
| the same in the worst 10 s | a miss | 129, 127, 105 |
| whole write, p50 | 188, 113, 135 | 16.2, 14.7, 12.9 |
| whole write, p99, where the target is 30 | a miss | 187, 176, 172 |
| nodes' CPU over the acknowledged native writes | 8.54, 7.83, 8.15 | 5.94, 5.95, 5.82 |
| cores used by the nodes | 21.0, 20.3, 19.9 | 17.8, 17.9, 17.5 |
| head, p99 | 3,690, 3,346, 3,405 | 59, 46, 47 |
| listings missed, of about 5,300 | 137, 128, 165 | 0, 29, 1 |
| creates missed, of about 550 | 16, 17, 18 | 0, 0, 0 |
| compaction at the end: tables due | 624, 563, 730 | 32, 39, 42 |
| a reader's load, p99, s | 6.1, 5.1, 5.1 | **23.4, 19.0, 23.0** |
| the same with its manifest list, s | 17.1, 18.6, 18.0 | **34.4, 29.0, 22.8** |
| an engine's load, p50, s | 4.0, 2.9, 3.7 | **11.5, 8.7, 10.8** |
| an engine's load and append, p50, s | 19.2, 16.4, 19.7 | **24.6, 17.9, 20.5** |
| its p99, s | 31.9, 30.5, 32.4 | **36.0, 35.7, 35.7** |
| engines' appends missed, of about 5,400 | 55, 12, 0 | 0, 0, **71** |

Native writes are no longer refused, and few engines are. **The price is that Iceberg loads wait longer, readers' as well as the burst's.** CPU for a write fell by 27%, but the cores in use
fell by only 12%: the old code divided its CPU among fewer acknowledged writes.

Of the 71 engines, 27 had their load refused with 429, 31 got no reply to it, and 12 loads were never sent. One engine's commit got 410 because its key had grown too old. One reader's load in that run also got no reply.
The 30 missed listings all got 410 because their snapshots had expired. A miss counts as 30 s in the percentiles, which flatters the engines' p99 in the first old run and the third new one.

## Backfills of events

Beside backfills, others' p99 had risen from between 14 and 40 ms in 0.2.0 to between 96 and 181. We did not bisect that. The likely change is `816be0d1`: before it the gateway charged
a CSV as a JSON tree, and so refused most of the 32 backfills.

A flight recording of one node on four cores showed what the admitted ones do. The heap of 3 GB filled faster than ZGC freed it, and **threads stalled for memory 253 times, for 44 s in all.**
The network and Raft threads were among them. No scheduling of cores prevents that. Of the 23 GB that the encoders and the network threads allocated, three sites had 9.6.

| site | GB | change |
|---|---|---|
| Parquet's buffer of 1 MiB for each file | 3.7 | Files of few rows have pages of 64 KiB. One of 11 rows and 10 columns now allocates 235 KB instead of 1,227. |
| Bodies of 4 MB, of which 800 were read and then refused | 3.0 | A body that cannot fit is refused by its `Content-Length`. |
| A reader's mark, which took 2 MB for every post, even of one event | 3.0 | `TextHead` keeps only what it has looked at. |

We have not run `bench noisy` since. Snappy in place of Zstandard wrote files of 11 rows in a third of the time (2.1 against 7.2 ms at 150 columns) at the same size, but files of 500 rows
were 44% larger. We left the codec alone.

## Leaders and the store

The gateway used to allow 128 commands in flight for each shard, which capped one hot table. The leader now has the fair queue, and a request carries its tenant. Short and long commands
have a bound each on their bytes in flight. A fixed bound for long ones would allow one large command in each round trip, so it grows with the time that an entry takes to replicate.

The store's writer must keep its order, since Paxos relies on votes reaching the disk as they were admitted. So a large vote waits its turn before it is admitted, which the protocol
cannot tell from a slow network. Small votes do not queue.
