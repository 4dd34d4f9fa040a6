# Nodes that are slow but alive

## The problem

A dead leader was replaced in about a second, and a slow one never. In a study, one of six nodes ran for 30 ms in every 300. Writes to its shards had a
p99 of 2.5 to 3.5 s, against 0.16 to 0.36 s on the others, and its `/health` stayed at 200. Its pauses were shorter than the leader timeout. In one of two runs it
did lose some elections, and the balancer kept handing the shards back: one went from term 2 to term 15 in 55 s.

## What to measure

These were weighed, and only the last was built.

| signal | verdict |
|---|---|
| The latency of its commits | It depends on what tenants send, and it vanishes with the leaderships, so it cannot show a recovery. |
| Round trips of pings, timed by peers | They blame a node for a long link, and miss a slow disk. |
| A thread that only sleeps and wakes | Linux runs such a thread at once even while the busy threads of its process starve. |
| **Timers on the Raft thread, and a small sync on each disk** | Every commit waits for these. The work is the same on every node, so the times can be compared. |

The timers fall on Raft's own 50 ms tick, so they wake nothing. The ticks that a stall swallows are counted too. Otherwise a pause of 270 ms would be one sample.

## Who decides

Each node judges itself from the heartbeats that it hears, and its verdict travels in its own. Verdicts by each peer could differ, and then one would hand a shard to a node
that hands it straight back. A verdict by the root would need the root to be up, and not to be led by the slow node.

A node is slow if a wait was at least 20 ms in four of its last five heartbeats, and five times the mean of most nodes. So only a minority can be slow, and with one
of three nodes down nobody is.

**The first rule misfired.** It compared with the peers' last five heartbeats. A test that gives all three nodes random waits, exponential with a mean of 40 ms, made one
slow within 2,000 rounds. The peers' mean is now the worse of their last 5 and last 20 heartbeats, and that test passes.

**It also misfired on nodes that had just started.** During the whole test suite, at a load average of about 300 on 32 cores, four nodes that no fault had slowed called themselves slow
within 12 s of their start. They really were late, by 24 ms to 3 s, while they loaded code. A node is now not judged for its first 15 s. In a minute of steady overload of three nodes on four cores, with commits taking 7 s, none was slow and no leader changed.

Torture showed a third fault. A node that was prompt again, and only sitting out a long rest, kept the next slow one from being relieved, since only a minority may be slow. A rest now ends when another node is late.

## Coming back

A node under a CPU quota is prompt as soon as it has no load, so recovery cannot be told from relief. It is tried again after 10 s of prompt heartbeats. Each relapse within
three minutes triples that, up to 10 minutes. The balancer's existing pace for cold nodes makes the return gradual.

## Uploads

Clients already learned from reply headers which front is the home of which keys. A slow node now calls itself the home of none, and each of its groups has its next holder as home.
That alone would have sent a third of those keys to the slow node anyway: a client that knew no home for a key chose among all fronts. It now leaves out those that are the home of nothing.
A stock engine keeps the endpoint that it was given until it loads its table again, unless it goes through a load balancer.

## Result

Three nodes and the generator shared 32 quiet cores, at 4,000 whole writes a second to 1,200 new tables. One node then ran for 30 ms in every 300, for 16 s. We ran the old and the new code alternately,
three times each. The new code also had that day's scheduler. The figures are each second's p99 of all writes, including those that were sent to the slow node.

| | before the fault | its first 6 s | from then on |
|---|---|---|---|
| old, commit | 4 to 16 ms | seconds, or over 1% refused | over 1% refused, to the end |
| new, commit | 4 to 8 ms | over 1% refused | 6 to 23 ms, after one more second of 4.1 s in one run |
| new, whole write | 11 to 31 ms | over 1% refused | 16 to 36 ms, with the same exception |

Every acknowledged commit was there once. **The target of twice the quiet p99 within 5 s is narrowly missed:** recovery took 6 to 7 s, and the p99 was then up to four times the quiet one for a few seconds before it
settled at one to three times. We did not time the writes to the other nodes apart, nor a node with late syncs.

## Why relief took so long

The verdict came after about 2.5 s, so we first suspected the handovers. Timing the Java client with `bench incident SLOW_CPU` showed otherwise: the slow node led nothing, yet the p99 stayed
high for the whole 15 s. The client remembers a leader for each table, and each table had to visit the slow node once more to learn the new one. A table that is written
every 20 s pays that up to 20 s late, so with uneven traffic the tail never quite ends.

| option | verdict |
|---|---|
| Remember leaders by shard in the client | It would have to know how tables map to shards, and calls without a known leader would still go to every node in turn. Not built. |
| Have the client time each node | Every client would repeat the cluster's judgement with less to go on, and under overload would turn away from leaders and add forwarding. Not built. |
| **The node says so in every reply** | One reply turns all of a client's tables away, through the list of suspects that it already had. |

The header is `Tallyhouse-Avoid`. The node also judges itself on the probes of the same round now, and resigns in that round, which by the code saves up to a second. We did not time that by itself.

Three nodes and the client shared four cores of a busy machine, with only the first compiler, at 60 whole writes a second to 180 tables. These are single runs, and give the p99 of all writes.

| | quiet | first 5 s | next 10 s | each second from the fault, in ms |
|---|---|---|---|---|
| before | 34 ms | 307 ms | 235 ms | 525, 307, 324, 409, 218, 327, 267, 266, 289, 20, 212, 235 |
| after | 43 ms | 610 ms | 39 ms | 884, 513, 303, 60, 32, 54, 35, 26, 36, 24, 22, 24 |

A client that ignores the header, such as a stock engine or the generator of the earlier runs, gains only the quicker verdict.

## Where a slow node's shards go

On [nine servers](where-the-time-goes.md), slow ones offered their shards to their fellow members in turn. Servers ended with 3 to 13 shards, and two shards changed leaders again and again.

The root's planner now counts a slow node as one that cannot lead, and spreads its shards by load, with the same chains that even out a grown cluster. The slow node runs that planner itself, so it need not wait for the root, and mostly
picks the same successors. We weighed leaving it to each node alone. Their figures of traffic differ slightly, so two of them could pass a shard to and fro, and the map has no such fault.

The table has the busiest prompt node's commands over their mean. It comes from the real planner in `GrownClusterTest`, with nine nodes, for the worst of ten draws of the shards' rates. We have not run nine servers again.

| slow nodes, by their place in the ring | in turn | by load |
|---|---|---|
| one | 1.59 | 1.16 |
| two, apart | 1.39 | 1.14 |
| two neighbours | 2.04 | 1.19 |
| three, evenly apart | 1.19 | 1.12 |
| two neighbours and a third | 1.70 | 1.11 |

**The shards that kept moving.** We found a loop by reading, and have not shown that it was the one in that run. A leader hands a group over when its queries have made no progress for 2 s, since its disk may hang. A listing that only
waited for its tenant's turn counted too, and listings took 3 s on those servers. Two seconds later the new leader handed the group back to the preferred one. A long query now counts only once it runs. Whatever the cause, a node that
hands the same group to the same node again waits 5 s first, and three times as long each further time, up to 10 minutes.

We did not build a share that grows slowly for a node that has been slow. One that can bear only part of its load still goes through ever rarer rounds of relief and return.
