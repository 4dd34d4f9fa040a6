# Waiting for a core while cores are idle

## The problem

On a quiet machine with 21 of its 32 cores idle, the load generator sent 1% of its commits more than 1.5 ms late, and
some 6 ms late. It does nothing but sleep and hand over, so the delay was the kernel's. The nodes' threads showed the
same in `/proc/PID/task/*/schedstat`: the appliers waited for a core 0.41 s in every second, and ran for 0.59.

The worst delays were one or two time slices long (2.8 ms here). We take the cause to be that a virtual machine's halted
cores look busy to the guest's scheduler, which then queues a waking thread behind a running one. We did not prove that.
What matters is that the running one is often a compiler, a collector or a follower's run, and keeps its slice.

## Options

| option | verdict |
|---|---|
| Spin instead of sleeping | Burns cores that three nodes and a generator share. |
| Pin threads to cores | Right for one node on its own machine, and wrong in every container and on every laptop. |
| A negative nice, or a real-time class | Needs privileges, and can starve the machine. |
| `SCHED_IDLE` for background threads | Followers' rows and RocksDB's compactions must keep up under full load, and would not. |
| **Ask for a short slice (`sched_setattr`, Linux 6.12)** | Unprivileged. A waking thread with a shorter slice preempts, and its share of the CPU stays the same. |

A node's main thread asks for 0.2 ms before it starts any other, and they inherit it. That is the only way to reach the
carriers of virtual threads. Threads with long tasks then ask for 5 ms: followers' runs, disk work, RocksDB's pools and
compaction. The JVM's compiler and collector threads start earlier and keep the default. An older kernel ignores the
request. The generator asks too, since its lateness counts against the cluster.

## What it gave

Single runs on a quiet machine, at 10,000 commits/s. The same commit also gave each follower its own timer and skipped most
request keys' look-ups, so only the generator's lateness shows this change alone.

| | generator late, p99 | p99, even load | p99, Zipf's law |
|---|---|---|---|
| before | 1.5 to 2.4 ms | 7.4 (with huge pages) | 10.9 with huge pages, 14.3 without |
| after | 0.4 to 0.6 ms | 5.5 (without) | 5.5 with, 6.5 without |

The Zipf figures also include the [fix for the busiest tables](commit-threads.md).

## Wrong guesses

- We expected the collector or the disk. The nodes' histograms cleared both: 0.1% of syncs took over 5 ms, and ZGC's pauses
  stayed under 1 ms. Expiry and collection disturbed other tables just as much with the data on tmpfs.
- We tried to judge tails on a shared machine by giving the benchmark the highest priority. Its threads still waited
  behind others' slices, for the same reason as above, and its p99 said nothing about the product.
