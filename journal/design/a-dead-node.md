# A node that dies under load

## The problem

When a node was frozen under 1,000 writes a second, the slowest write took 0.92 s, against a target of 0.7. Tables that other nodes led had a p99 of 510 ms over the next 12 s, against 1.5 times their usual 14 ms.
A node's return and its rebuild had no figure in the same run. `bench incident DEATH` now goes through all of them, and judges each.

**The limit.** The dead node's tables must wait for the leader timeout of 500 ms, two round trips and a sync. Other tables need nothing of that node, so their limit is no change at all.

## The client

We had expected the other tables to wait inside the cluster, for a dead follower or holder. They did not. An upload goes to its key's home, so a third of every table's uploads went to the dead node, and waited out the client's 500 ms.
Reading the client showed two more faults. A commit that was resent to a healthy node, and waited there for the election, got that node suspected too. And a posted file allowed a silent node 10 s.

| option | verdict |
|---|---|
| Upload through the table's leader | On nine nodes it is mostly no holder, which adds a hop to every write. Not built. |
| A timeout for each call, from the usual latency | A burst would have its slowest calls sent twice, just when the nodes are busiest. Not built. |
| Survivors name the dead node in their replies | They learn of it no sooner than the client can. Not built. |
| **Time the node's silence, and not the call's** | Chosen. A busy node answers something every few milliseconds, and a dead one nothing. |

A node that owes a small write may be silent for twice its longest recent silence, between 25 and 500 ms. Its small writes then go to the next node too, once each, and it is passed over until it answers anything.
A false alarm doubles the allowance, which takes about 90 answers to halve again. So a client that has made few calls still waits 500 ms, and a stock engine gains nothing.

Our first version also took the 10 s away from every resend of a small posted file. A slow rewrite would then have run on every node, and left orphans. Such a file now gets one early copy, after 500 ms.

## The election

| fault | change |
|---|---|
| Followers scattered their candidacies over 50 to 100 ms, and could still split the vote. | They stand on the tick at which the time is up. One with a longer log, or an equal log and a higher hash, answers a rival's pre-vote with its own. That rule ends after 150 ms, so it cannot block an election. |
| After any handover, or one tick that was 50 ms late, the timeout was 1 s for ten seconds. | Only a lapse of 250 ms counts, as for heartbeats, and time as leader counts as punctual. |
| A forwarded command learnt of the new leader up to 100 ms late. | While the leader answers nothing, the others are asked every 20 ms. |

In the simulation, over 60 seeds, the first two took the median time to a new leader from 510 to 489 ms, and the two worst from 986 and 1,042 ms to 538 and 651. We did not time the three apart.

The follower with the longer log must win, and a leader feeds the same follower first in all its groups. So one survivor won 7 of 9 shards in one run, and 6 of 7 in another. A busy cluster's planner now evens that out
after 5 s, [as it does for a slow node](slow-nodes.md#where-a-slow-nodes-shards-go). That has been checked against the planner only.

## Result

These are single runs on 8 cores of a machine whose other cores were overloaded. The nodes and the client shared them, and the host took at most 0.1 cores but in the last run, where it took 1.2 from the whole machine.
At 1,000 writes a second the compilers filled those cores, so we went on with only the first compiler. The first row had a shared disk, and the others kept their data in memory. **We have not run 5,000 a second.**

| code and load | quiet p99 | slowest write | other tables' p99 | return | rebuild |
|---|---|---|---|---|---|
| before, 1,000 a second | 134 ms | 985 ms in the first 2 s, and 1,402 later | 986 ms | 461 ms | 212 ms |
| after, 1,000 a second | 128 ms | 752 ms | 184 ms | 413 ms | 97 ms |
| after, 600 a second, first compiler | 30 ms | 546 ms | 26 ms | 727 ms | 220 ms |
| after, 400 a second, first compiler, two cores for each process | 29 ms | 582 ms | 43 ms | 404 ms | 243 ms |

In the first two rows, the uploads' p99 in the first two seconds fell from 563 to 96 ms. In the third it was 13 ms, as before the death.

## What stands in the way

**The return and the rebuild miss their target by far.** The last run gave each node two cores of its own, and showed three things.

- A starting JVM filled its two cores for 15 s, and writes were two to three times slower meanwhile, although the survivors had time to spare. Where the nodes share cores, that start also slows the others directly.
- For two seconds after it had opened its ports, the survivor that led most shards filled its own two cores, and commits took up to 540 ms. We did not get a profile of that. The store's repair is a suspect, since it votes again
  on 1,000 keys at a time with no pace. Against that, uploads stayed quick.
- Shards were handed to the node while it was still starting. It lost some of those elections, and their writes waited 500 to 900 ms. A node is now handed nothing until its store has caught up and its ports are open. That has not been timed.

A node that has been 250 ms late in the last ten seconds still waits 1 s for its leader, so on starved machines the slowest write misses 0.7 s.

## At 5,000 writes a second

`bench incident DEATH --rate 5000 --warm-up 60` ran three times on 32 cores at commit `eb78593e`, alternately with 0.5.0. All three were stopped after 800 s with 23 to 25 cores busy, and their output was lost, so we do not know the phase.
Our guess is that the return or the rebuild never reaches three copies under that load. Release 0.5.0 lacks those phases. Two of its runs ran out of file descriptors, and the third had a slowest write of 970 ms and a p99 of 523 ms on other shards.

The figures in this file include the quicker first election, which [was taken out again](../bugs/starved-leaders-replaced-for-ever.md#a-quicker-first-election-made-it-worse).

## On separate machines

We wrote the question down before borrowing machines. **Does a node that returns, or is rebuilt from an empty disk, catch up under 5,000 writes a second?** If it does, the runs above were stopped by their one machine or by the benchmark.
One machine cannot tell these apart, since its three nodes and the Java client had 23 to 25 of its cores busy, and a node that catches up takes cores from the others. The smallest cluster that can has three servers and two clients.

**It does catch up, and our guess was wrong.** In two runs the return took 180 and 248 s, and the rebuild 599 and 1,189 s. What stops at that rate is the Java client, with no fault in the cluster at all.

Each machine had 8 AMD EPYC cores, and a round trip took 2 to 4 ms. Nodes had default settings and no TLS. A small program sent the writes of `bench incident` to 15,000 tables, and afterwards checked each row as `bench commit` does.
A script on the third server froze its node for 12 s, killed it, started it a minute after the freeze, and later gave it an empty disk. **The hosts took up to half of a machine's cores,** so these runs say little about the targets for latency.

### The client stops by itself

| writes open on one client | what happened |
|---|---|
| any number, as in the benchmark | Before any fault, one machine fell from 2,500 writes a second to 200 within two seconds, and did not recover in ten minutes. The other followed, and used up its 20,000 file descriptors. The servers were nearly idle. |
| at most 512 | Before any fault, two of three machines fell to about two thirds of their rate, and the third did at the death. They stayed behind until the load ended. Each then opened about 1,600 connections a second. |
| at most 256 | Machines still fell seconds behind, one by 22,000 writes, but they always caught up. No write failed. |

A call that has had no answer for 500 ms is sent again. The copy needs another connection, and the one that loses is cancelled, which closes its own. That work keeps the calls slow, so a short pause can last for as long as the load does.
At 833 writes a second, 512 open writes take 610 ms each, and 256 take 310. That fits the rows above, but the hosts differed between them, and we got no profile of a client in that state.

The benchmark made it worse. It meant to give each client 1,000 writes a second, but gave the busiest fifth of the tables to the first, and so about 3,400. The first row had that fault too.
It now deals the tables out in turn, keeps at most 256 writes open on a client, and prints each phase as it begins. We take this to be why the runs on one machine never ended, but have not repeated them. The changed benchmark ran to its end once, at 1,001 a second on one machine of 8 cores.
The bound belongs in the client itself, which could also let a losing copy finish and keep its connection. We have built neither, and [the manual](../../docs/reference/known-issues.md) gives the way round.

### The death, the return and the rebuild

Both runs had 256 writes open on a client, and carried 5,000 a second in every phase. **No write failed, and all 5,050,480 and 8,299,372 acknowledged commits were there exactly once.**
In the first, only the process died, and it had no start cache. In the second it had one, and came back as after a reboot. The second also had other machines, and [the gauge's fix](../bugs/a-gauge-stepped-over-every-refilled-copy.md).
One of the first run's two client machines was often seconds behind, even before the death, so its column gives the other's p99 first. Times are of whole writes, in ms.

| phase | first run: one client's p99; both clients' | cores stolen from each server | second run: p50; p99 | cores stolen from each server |
|---|---|---|---|---|
| the 40 s before | 161; 7,679 | 3.5, 0.6, 0.4 | 37; 5,782 | 0.5, 0.7, 2.0 |
| the last 25 s of those | | | 32; 134 | 0.3, 0.9, 1.6 |
| frozen for 12 s | 604; 3,581 | 3.5, 0.4 | 32; 400 | 1.0, 0.2 |
| the same, other nodes' tables | 525; 3,585 | | 31; 225 | |
| down for 48 s more | 459; 5,995 | 2.6, 0.9 | 1,477; 4,110 | 0.9, 2.3 |
| the return | 156; 913 | 1.2, 0.7, 1.6 | 52; 3,044 | 0.7, 1.7, 1.8 |
| the 30 s after it | 66; 736 | 1.2, 0.8, 0.2 | 33; 113 | 0.5, 2.0, 1.1 |
| the rebuild | 161; 983 | 1.2, 0.5, 0.9 | 81; 1,394 | 0.9, 3.5, 1.2 |
| the 10 to 15 s after it | 129; 573 | 1.3, 1.0, 0.0 | 58; 212 | 0.6, 3.7, 1.2 |

**No target was shown to be met.** The slowest write at the freeze took 986 ms on the first run's better client, and 709 ms in the second run, against 700. At the later `kill -9` it took 873 and 732 ms.
Against the calm stretch after the return, the return and the rebuild had 2.4 times the p99 on the better client, and 27 and 12 times in the second run. The hosts took different shares in those phases, and the second return began with the clients behind.
Two servers carry this rate only just. While one of them lost 2.3 cores, writes waited for seconds.

| seconds from the node's start | first return | second return | first rebuild | second rebuild |
|---|---|---|---|---|
| its ports are open | 26 | 22 | 7 | 9 |
| every shard is healthy | 86 | 53 | 13 | 19 |
| `/health` passes | 26 | 148 | 254 | 537 |
| every copy is back, and its partners have confirmed it | 180 | 248 | 599 | 1,189 |
| objects on a server at that start, and at the end | 0.9 and 1.6 million | 0.8 and 1.7 million | 1.7 and over 2.8 million | 1.8 and 5.2 million |

Raft was quick: an empty node had copied every shard within 20 s. **The store takes the time, and has little margin.** It gained 2,500 to 4,000 objects a second.

- After a crash of its process, the node had the holders vote again on about 3,300 missed keys a second, beside the new writes. Its one page at a time, and not its cores, seems to be the limit, since those threads used a quarter of a core.
- An empty node copied 10,000 to 20,000 rows a second from one partner. It then gained none for a minute in the first run, and for two and a half in the second. By the code, it was reading the other's whole feed. It takes no new writes until both are done, so what it lacks grows meanwhile.
- It then fetched the bytes of 5,000 to 9,000 small objects a second. At that pace, 20 million would take about an hour.

So the old benchmark would have given up on such a rebuild even with a sound client, since it waits four minutes for the copies. Reading both partners' feeds side by side, and more than one page at a time, is what we would try first.
