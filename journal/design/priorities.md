# Letting the kernel put short work first

## The problem

In the mixed load, nearly all of the slowest commits are due within 150 ms of a second's tick, when short work wants every core. [Short slices](scheduling.md) let a waking thread go first, but
not for long: it still gets only an equal share of a core that long work is on. A throwaway script, run as root, had put long work in `SCHED_IDLE` and each node on its own cores. Together with cheaper code, that cut the p99 beside a burst of engines from 78 to 17 ms.

A real node has three constraints that the script had not. Without privilege a thread can never raise its priority again. Other programs may fill the machine. And a JVM stops all its threads
until the slowest has reached a safepoint, so a starved thread stalls the node whether or not it holds a lock.

## Which class

A C program ran one long thread and two short ones for each of four cores, and timed how late the short tasks ended. It then ran one long thread beside two busy loops for each core. This is one run of about a second for each cell, on Linux 7.3 at 250 Hz.
The host took 1.15 cores from the machine meanwhile, and five other rows were too disturbed to use.

| long thread, with slices of 5 ms | short tasks' delay, p90 and p99, µs | beside busy loops: longest stall, ms | its share of a core |
|---|---|---|---|
| there is none | 69, 374 | | |
| nice 0, as before | 1,216, 4,263 | 8 | 50% |
| **nice 10** | **197, 1,725** | **88** | **5%** |
| nice 19 | 199, 1,296 | 492 | 1.3% |
| `SCHED_IDLE` | 218, 2,486 | 992 | 0.5% |

A stall of a second at a safepoint is an election. No guard inside the JVM can end it, even with privilege, since the guard waits at the same safepoint. Nice 10 gives most of the gain for a stall that Raft does not notice.

## What it gains

Three nodes and the generator ran `bench mixed` on 10 cores, and a script changed the threads' classes every few seconds, in random order. For the last two runs we made the engines burst every 6 s, so that each turn had one burst.
The clusters were under three minutes old and not in the steady state. These are the commits' p50 and p99 in ms. *All* means long work, followers, RocksDB, the store's jobs, the compilers and children.

| | 800 a second, usual engines | 700, bursts | 600, bursts |
|---|---|---|---|
| cores stolen from the machine | 0.11 | 2.31 | 0.59 |
| timed seconds for each row | 12 | 24 | 30 |
| nothing changed | 2.5, 48 | 10.7, 132 | 4.8, 64 |
| all at nice 10 | 2.9, 71 | 10.0, 101 | |
| all in `SCHED_IDLE` | 2.5, 54 | | |
| all confined to half the cores | 2.5, 87 | | |
| own cores (three each, and one shared) | 3.2, 43 | | 4.6, 46 |
| own cores, and all at nice 10 | 3.2, 54 | 8.9, 71 | 3.8, 45 |
| own cores, and all in `SCHED_IDLE` | | 4.7, 54 | |
| **own cores, and only long work and followers at nice 10** | | | **3.5, 40** |

**Without bursts of engines nothing gained,** since a tick's own work then makes the queue. With them, own cores gave the larger part. In the last column, the five turns' p99 were 40 to 66 ms with nothing changed, and 29 to 56 for the row that we built.
`SCHED_IDLE` was best in its one run, which the host disturbed most. We have no figure for 32 cores.

## What we built

**Two sets of threads** carry long work and followers' entries, one at nice 10 and one not. A guard reads their times from the kernel twice a second, and says which set gets the next task. A node begins on the usual set, and
yields after 5 s in which those threads waited no longer than they ran. It stops once they have waited 2 s more than four times their running time, summed over threads. The calm that it then needs is four times as long, up to five minutes.
[It now also asks what was left for long work.](engine-bursts.md#the-guard) On a machine that is always full, a node with little long work never yields. A follower's turn now ends after 20 ms, since its replica may have become the leader meanwhile.

**Inheritance was the hard part.** A pool starts a thread from whichever thread hands it a task, and the new thread keeps that priority for good. One long job could so have lowered a leader's applier, or a carrier of virtual threads.
Fixed pools now start all their threads at once, the guard fills the JDK's pool of carriers before anything yields, and children and the usual set's new threads are started by one thread that never yields.

**`up` gives each node its own cores** if that is four or more, and they share what is left over. We measured with three. The margin keeps nodes that share few cores, as in fault tests, able to borrow each other's.

## What stays at the usual priority

These cannot have a second set, so lowering them could not be undone, and the last column shows no gain from it.

| threads | why not |
|---|---|
| the compilers | A fresh node under full load needs them to get out of that overload. |
| RocksDB's | Starved compactions stop all writes, and they are paced already. |
| the children that decode Parquet | Posts wait for them, and [low priority has starved compaction before](compaction.md#priority). SQL's children already go lower after 5 s of CPU. |
| the collector's | A late collection stalls every thread. |

## Beside busy loops

We ran 400 writes a second on 10 cores, without the capability to raise a priority, and started 20 busy loops in the same session for 30 s. The host took 0.09 cores. All three nodes stopped yielding within 2 s,
and began again 22 s after the loops had ended. No write was missed, no leader was lost, and no upkeep was over a second late at the end. The seconds' p99 was 20 to 40 ms before, 50 to 290 during, and 8 to 40 after.
The onset was no worse than the rest. Before the loops, the only low threads were the two sets and one cleaner of each JVM.

## What stands in the way

At a tick, short work queues behind short work. In the first column a third of a second's writes arrive at once, and their p90 was 23 to 36 ms under every class. Only less CPU for each write shortens that.
