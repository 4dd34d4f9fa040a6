# The messages and threads of a small upload

## The problem

On nine machines, requests on virtual threads cost 0.56 ms a write and the transport 0.34, mostly for uploads. Each packet cost a further 0.13 ms in
the machines' tunnels. An upload was 8 messages through a holder and 12 through any other node, and its thread slept three times.

The limit is one round trip and one sync, a reply to the client, a share of a few messages, and [under 40 µs](small-uploads.md#the-limit) of work on the
bytes. A profile showed why we were far from it: code that runs cold after a wake-up is several times slower than in a loop. So we counted wake-ups
and packets, and not only instructions.

## How it was counted

The whole-write benchmark was useless on the four cores at hand. They were saturated by the compiler, and its packet count is the whole machine's.
A throwaway program instead ran three holders and three S3 fronts in one process, with real sockets. It replayed signed uploads of 1.3 KB to
1,000 tables on 48 connections, at random times. It read each thread's CPU and sleeps from `/proc`, and packets from the sockets' own counters.
The machine's load average was 50 to 140, so no latency is quoted. Each figure is the middle of three runs of 8 s in one process.

Groups lie on a ring, so a node of nine at the peak load, relaying only the keys whose first holder it is, sends to two others. So does a node of
these three, and as often at 3,300 uploads a second.

| about 1,000 uploads a second | the front's and callers' threads, µs | transport, µs | wake-ups, all threads |
|---|---|---|---|
| two rounds, on a virtual thread | 757 | 553 | 31 |
| the relay, on the event loop | 358 | about 385 | 19 |
| and a later third copy | 375 | 338 | 18 |

| about 3,100 a second | the front's and callers' threads, µs | transport, µs | wake-ups | packets between nodes |
|---|---|---|---|---|
| two rounds, on a virtual thread | 322 | 185 | 8.6 | 3.3 |
| the relay, on the event loop, and the redo log | 165 | 162 | 6.0 | 3.3 |
| and a gap of 2 ms | 158 | 133 | 5.5 | 1.8 |

The first row of the second table flatters the old code. It filled the cores, so its eight messages queued and shared packets. The relay and the event loop
were counted only together.

## The relay, again

It is [the same protocol](small-uploads.md#one-round-trip), but nothing waits for it now. Its patience is a timer on a wheel, which wakes no thread when it
is set or cancelled, and only a put that needs the rounds gets a thread.

An offer that is not heard from counts as a proposal, for [the rule about refusals](write-once.md#a-refusal-of-bytes-that-were-read). That was too timid
at first. `TwoFaultsTest` put other bytes over an old object just after a restart, and twice got `UNKNOWN`. A restarted holder answers that anything below its ceiling may have been deleted, and the offer,
we infer, had been slow. Now a write that is older than the offer proves that it replaced nothing, and an offer that is declined late counts as
never made. `RefusalTest` scripts the first of these.

## No thread for a small upload

A PUT of up to 64 KiB whose body has arrived is served on its socket's event loop. Any other request gets a virtual thread, where the connection used to have
one. So does a PUT with a condition or `Expect: 100-continue`, one whose permit needs renewing, and one whose body is over 20 ms behind its head. That last
wait keeps a refusal prompt for a client that holds its body back.

Signing keys and grants were cached already. What cost was looking up HMAC's provider for each signature and parsing the same second again, a third of
authentication. We left the copies and hashes alone: MD5, SHA-256 and CRC32C together were 2.4% of the loop's samples.

What remains is flat. Of the loop's time, system calls take a quarter, authentication 12%, the look-up of the key's row 8% and HTTP's parser 5%.

## Fewer packets

| option | packets an upload, nine nodes | verdict |
|---|---|---|
| The relay, through any node | up to 5.3 | Stock clients still do this, with the gap's saving. |
| The client picks a holder | 3.1, since replies share a sync | It also saves a round trip for two uploads in three. |
| Ask one other holder, and send the third copies every 20 ms | 1.9 | Built, in the commit "Send a busy node's third copies many to a message". The relay's own sync then follows the other's, nothing hedges a slow disk, and a check soon after meets a missing copy. |
| A standing promise, so that the relay votes at once and one other holder suffices | about 1.5 | Not built. A partner would promise a ballot from before the relay's cursor into its feed. That needs one leader for each group, and a promise that survives restarts and pacts. |
| A fast round whose only quorum is two fixed holders | 3.6, in one round trip from any node | Unsafe. One of the two may have missed a decided write, and its fast vote would outrank that. |
| Send at most every 2 ms, to both holders | 2.4 | An idle node sends at once. |
| **The same, with each key uploaded through one holder** | **1.6, and 1.8 as counted** | Chosen. A node then feeds two lanes and not four. |

All but the last count are worked out for random arrivals. The gap adds about 0.9 ms to an upload on a busy node, by the same model. `store.relay-gap-ms=1`
would give about 2.2 packets for 0.4 ms.

A client learns its way from a header in the replies of the other nodes, so it needs no map and no call, and a wrong hint costs two messages. It forgets after a
minute, since a node that it passes over cannot say that it has gained groups. `POST T/files` names its own file, and draws names until one is at home. Homes are
even in a new cluster. Moves even out only the number of copies, so afterwards homes are even only by chance.

## Deletes

A delete of many keys ran two rounds for each set of three holders. We believed that nine nodes had up to 84 sets; on the ring they have nine until groups move.
Its first round now shares one ballot, and two calls to each node: 36 messages for up to 1,000 keys on nine nodes, where there were 108. A node answers for all of its keys or none,
so what is left goes by the separate rounds.

Two ways to drop the prepare failed on paper. If a holder may vote for a tombstone wherever it has the named write, a stale one outranks the key's next
write. Using the ballot just above the write's is safe, but minutes later other keys have raised its shared promise.

## Not done

- The front and the transport have separate threads, which costs two wake-ups an upload. Sharing one would put large transfers in the way of votes.
- While a group moves, its puts take the two rounds and a thread. So they did while a node was out, [until later](store-costs.md#relaying-with-a-node-out).
- The front is still about four times its limit when it is warm, and nine times when it is not.
