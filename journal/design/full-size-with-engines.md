# Why nine servers fail writes at full size

## The questions

We wrote these down before borrowing machines. One machine of 32 cores cannot run the `mixed` load at 10,000 writes a second beside a full-size catalog.

1. On release 0.6.0, which requests fail, with which errors, and on which servers? The last run counted 2.1% of writes and 60% of the largest table's loads, and did not find the cause.
2. After this release's changes, do nine servers carry that load for ten minutes with no failure, and what is the commit's p99?

## Method

It is that of [the earlier runs](where-the-time-goes.md#method): nine servers and three generators of 8 cores, a full-size catalog, and 180 s at 10,000 writes a second.
Release 0.6.0 and commit `b6c5ccb1` ran once each, on different sets of machines, so small differences mean nothing. In both runs two servers lost 1.3 to 1.8 cores to their hosts. Every acknowledged commit was there exactly once.

We could not run for ten minutes. A server had 24 GB of disk, and had used 14 GB after three.

| | 0.6.0 | `b6c5ccb1` | the limit |
|---|---|---|---|
| native writes that failed | 2.2% | 0.08%, all within the last 10 s | none |
| commit, p50 and p99 | 20 ms; missed | 11 ms; 96 ms | 4.7 ms; 5 ms |
| whole write | 102 ms; missed | 63 ms; 492 ms | 9.4 ms; 25 ms |
| CPU for a write, whole mix | 4.1 ms | 4.1 ms | 1 ms |
| engines' appends that failed | 4.5% | 4.5% | none |
| loads of the largest table that failed; their p50 | 13%; 1.6 s | 0.7%; 7.4 s | none |
| **readers' loads with their lists that failed** | **10%** | **20%** | none |
| **listings that failed** | **1.5%** | **4.0%** | none |
| tables due for compaction at the end | 1,712 | 2,241 | about 65, as at the start |
| the median server's 8 cores: user code, with that of low priority | 3.6 | 3.9 | |
| the kernel; interrupts | 1.7; 0.26 | 1.8; 0.28 | |
| idle | 1.4 | 1.5 | |
| stolen from all nine | 5.5 | 3.8 | |

## The answers

1. Nearly all of 0.6.0's failed writes were refused by a node's own admission, while every server had a core or more idle. The failed loads were long queries that had waited at a healthy leader, and were answered "no leader" or "not keeping up".
   We first blamed the planner, whose log had about 40 changes a minute. All but one were handovers, most of them around the two slow servers, and not moves of replicas.
2. No. Native writes are far better off, but they miss both targets, and **readers of the two busiest tables are worse off.** Their loads are now answered, after seconds. But about nine in ten of them then got no manifest list within 30 s.

We did not confirm the cause of that. Our guess is that the old refusals kept the tenant's line at the leader short. Now that a query may wait for a minute, the line stands. A table's lists are rendered one at a time, and each rendering waits in that line several times.
If so, a rendering's reads should pass the loads and listings that have not begun, and those should be refused early once the line is longer than their clients wait.

What stands in the way of the rest is CPU. The servers spend 4.1 ms on a write, and its [profile is flat](commits-first.md#a-writes-cpu).
