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
