# Pacing bulk work

The pacer starved honest work on idle nodes, and [fair shares](fair-shares.md) replaced it.

## The problem

[Limits and fair queues](admission.md) had only been tried small, and there huge commits took other tenants' p99 from 42 to 352 ms.
Reading the path again showed four causes that no queue could mend.

- A staged part of 512 changes holds its shard for milliseconds.
- Slots bound how many requests run, not how much they use. Three creates at a time on each node are still about a thousand a second.
- A huge commit took 16 slots of a queue that has about 12 at `peak`, so heads and pins waited behind it.
- A commit that had to queue lost its shortcut on the network thread, and so cost most just when the node was full.

## Options

They were weighed by reasoning; only the last was built.

| option | why not |
|---|---|
| Lower the default limits | 300 tenants have 300 limits, and an honest tenant loses its room to grow |
| Steer by the commits' p99 | it needs a quiet value, which a busy cluster never shows |
| Run bulk handlers at nice 10 | most of the work is on replicas' threads. Pools start workers from the submitting thread, and niceness is inherited for good |
| One token bucket a node | one huge commit's debt would hold up everyone's next listing |
| **A debt for each tenant, all paid at an equal rate from one share of the node** | chosen |

The credit is a second of the tenant's present part, so it shrinks as a crowd grows; a fixed one would be 300 bursts. A tick
starts only what it has earned, because a crowd's equal debts all end together.

Rejected commits are not paced on the way in, since that would punish a tenant's good writers for one bad one. Their replies are
spaced out, which slows just the loop.

Small parts take eight times the round trips, while the table's own writers wait. So they are used only beside other tenants'
commits. A commit that fits one part stays whole, because compaction's must not reserve its table.

The estimates of CPU began as guesses. One run on a loaded machine, with a share of 100%, gave 7 ms a create or drop on cold JVMs
and 3.8 ms later, against the guess of 4. Huge commits and listings took 66 s of CPU together, against an estimate of 62.

## A share each was too much

At first each of the three kinds had 15%. One run of each on the quiet machine, at 10,000 commits/s with windows of 8 s:

| p99 in ms (nodes' cores) | quiet | tables | flood | connections | storm | huge | crowd | together | quiet |
|---|---|---|---|---|---|---|---|---|---|
| a share each | 6.2 (8.9) | 7.5 (8.9) | 6.5 (10.2) | 6.8 (10.0) | 5.6 (9.3) | 7.4 (12.2) | 6.2 (11.5) | **9.8** (13.8) | 5.0 (8.8) |
| admission off | 5.1 (8.3) | 6.1 (8.8) | 10.2 (17.8) | 5.0 (9.7) | 6.8 (14.9) | 15.6 (19.8) | 20.2 (20.3) | 45.3 (21.5) | 5.5 (8.2) |

Together missed its bound of 8.5, with half the machine idle. Entries that took over 2 ms to replicate rose from 2.0% to 6.3%,
and to apply only from 0.07% to 0.21%. So small parts had done their job, and the rest was the one Raft thread and waits for
a core. The kinds now divide one share. [The record of runs](earlier-measurements.md#noisy-neighbours) has the result.

In the gap in which all 10,000 connections closed at once, one second had a p99 of 44 ms, and of 64 with admission off.
That is not mended.

## Overload

The first run at full size, with `--capacity 45000`, acknowledged 28,595 a second. Only 58,614 a second arrived, since the generators share the
machine. No thread was full and 15% of the machine was idle. Queries and request threads took 3.3 cores, which usual commits do
not use. We blamed the surge's 36,000 new tables, since a first commit reads its layout, and made the benchmark commit to them beforehand.

That guess was mostly wrong. The next run gave 31,594 a second, and those threads still took 3.0 cores. Whatever sends commits the
long way is not found; renewals of 5,000 tenants' permits and misses in the cache of layouts are the suspects.

| cores in the second run, on all nodes | HTTP | applying | ZGC | queries | request threads | transport | Raft | generators | idle |
|---|---|---|---|---|---|---|---|---|---|
| | 5.3 | 6.7 | 2.4 | 1.6 | 1.4 | 1.1 | 1.0 | 4.5 | 4.7 |

It also refused 54% of the steady load, which looked unfair. Its tenants follow Zipf's law, and by arithmetic an equal cap for all
tenants refuses about half of it. The report now shows the light tenants apart. In the second run they lost 12%, against 43% for
all, and their p50 was 374 ms. The manual-clock test promises far better, so much of their wait is probably outside the fair queue.

## Still open

On a machine with a load average of 130 to 230, `bench steady` had 9 of its commits of 200 files refused for 30 s, for their share of large
commits. Slow commits shrink the share to its floor whatever made them slow, and the estimate by bytes is high for wide tables.
