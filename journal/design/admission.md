# Admission: limits and fair queues

[Fair shares](fair-shares.md) later changed when defaults bind, the slots, and what nodes report.

## The problem

Before this, the only thing between one tenant and the rest was a cap on request memory. Everything else was first come, first
served: the scheduler of virtual threads, each shard's queue, the store. A tenant with 256 callers had 256 places in line.

Three demands pull against each other. Admission must add nothing visible to a commit. Defaults must let the largest honest
tenant grow tenfold, and let set-up create tens of thousands of tables at full speed. And a tenant that does just that must
not move the others' p99 by more than 20% and 1 ms.

The options below were weighed by reasoning, except where a figure is given.

## Cluster-wide limits without coordination

| option | why not |
|---|---|
| Ask the tenant's home shard | a round trip on every commit |
| Give each node 1/N of the limit | clients send to the shard's leader, so a tenant with one hot table would get a third |
| Lease tokens from a coordinator | a tenant's first request on a node waits, and the coordinator's failure needs a fallback |
| **Every node fills at the whole rate, and pays for what the others report** | chosen |

The price is an overshoot of one reporting interval on each node, which becomes debt. In `LimitsTest`, a tenant that asks two
nodes for all it can get receives its limit to within 2% over a minute. A lost report makes the limit lenient, never strict,
which is the right way to fail. Usage figures come free with the reports.

Buckets go into debt, rather than refuse what does not fit. That lets a reply's size be charged afterwards, and means that no
legal request is too large for a limit.

Cost comes from the body's length, not from its files and columns. Counting those needs the parse, which is much of the work
that the limit is meant to prevent.

## Defaults that bind only when there is someone to protect

No fixed DDL rate suits both set-up (thousands a second) and a busy cluster (where thousands a second is the offence). A large
burst allowance only moves the harm to the first half minute. So a default binds only while another tenant has committed in the
last 5 s, and an operator's limit binds always. This is coarse: one quiet committer makes every default bind, although the
cluster has room. The defaults are high enough that this should seldom matter, and the operator can raise them.

## Why limits are not enough

Three hundred tenants within their limits are as heavy as one far over. So each resource has a fixed number of slots, and a
queue in start-time fair order. Without a queue a request takes a lock twice and goes on; it gets the virtual thread that it
would have had anyway, and a waiting request parks on that.

Strict priority for commits would do nothing until the node was full, and by then their p99 is lost. Other work needs to be held
back earlier. A controller that aims at a commit latency needs a target, which differs with every disk. Instead the other
requests' slots are divided by the number of commits under way. By Little's law that is rate times latency, so it rises both
with load and with harm. At 10,000 commits/s and 3 ms, three nodes have ten each, and 96 slots become 9: two or three creates.

A bound on concurrency has a known trap: requests to a shard with no leader wait for seconds, and would take every slot. So a
slot lapses after 50 ms, or four times the median if that is longer. A fixed lease alone would let an overloaded slow machine
admit without bound.

The queue for a shard is on the gateway, not the leader. Replication then knows nothing of tenants, and a refusal certainly
applied nothing. The price is that the leader's own queue holds up to 128 commands from each node.

## What the simulation found

`FairQueuesTest` offers three times capacity on a manual clock. Its first run failed twice.

- **Overload ended itself.** After a second of queueing, a heavy tenant's new requests are refused at once. With one offender
  that drained the queue, which counted as the end of overload, so the long patience for bursts came back and refusals were
  slow again. A queue that forms within a second of a refusal now continues the overload.
- **A crowd beat one offender.** Textbook start-time queueing puts a newcomer level with the least served, and so behind up to
  300 others with the same tag. A tenant that has been idle now starts one unit ahead. It then waits for one free slot, whether
  there is 1 offender or 300.

## Refusing cheaply

A limit is checked on the network thread, from the head alone. Closing the connection of a client that ignores `Retry-After`
would cost a handshake each time, and pausing reads would punish other tenants behind the same proxy. Holding back the refusal
itself slows only the request that earned it.

A sign-in is charged only once its secret is right. Charging by the claimed client id would let anyone lock a tenant out.

## The first measurements

All were taken on a 32-core machine with a load average of about 100 from other work, so they show that the parts work, and not
whether the targets are met. The slot counts and defaults have not been tuned against a quiet full-size run.

| what | result |
|---|---|
| Counting the connection, checking, admitting and finishing one commit; one thread, 4,000 tenants, no queue, without the shard's queue | 0.4 to 0.5 us of CPU |
| `bench noisy --rate 200 --tables 100 --seconds 5 --warm-up 8 --scale 0.1`, with bursts of ten seconds | no honest commit missed. p99 in ms: quiet 42, tables 36, flood 59, connections 37, storm 34, huge 352, crowd 75, together 58 |
| `bench overload` at 4,500 commits/s for 5 s, with 16 commit slots to force a queue | 815/s acknowledged, the rest 429, none unknown; normal again in the first second after |

In that noisy run all 40 huge commits landed within the window: ten seconds of `large-commits` was most of the attack. The
bursts of `commits`, `large-commits` and `reads` are now two seconds. Huge commits were still the hardest case, since each part of
512 files holds its shard's thread. [Pacing](pacing.md) takes that up.

A load was first charged like a listing, at 1 for each 4 KiB. With 1,000 snapshots a load is about 630 KB, so by arithmetic
`reads` would have held a whole tenant to 64 engine commits a second. That text is cached, and now costs a sixteenth as much:
an eighth allowed about 480 a second, and 64 stock writers were measured at 434.
