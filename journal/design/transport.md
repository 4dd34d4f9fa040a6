# Messages between nodes

## The problem

A commit crosses between nodes several times: to its shard's leader, to a store node that confirms its file, and to the
followers and back. At 50,000 commits a second that is a few hundred thousand messages a second, each of which adds to a
10 ms budget. The same nodes also move multi-GB objects and checkpoints.

## Decisions

- **A connection for each peer and service.** On one connection a vote would wait behind megabytes of checkpoint. Seven
  connections a peer cost nothing at nine nodes, and need no priority scheme.
- **Our own frames on Netty**: a 13-byte header and the payload. gRPC would have brought HTTP/2 flow control and streams
  that nothing here needs; it was not measured. A payload is copied once on each side.
- **Batching without a timer.** Senders add to a queue and wake the I/O thread only if no drain is scheduled. Whatever
  has gathered when it looks goes out in one write, so an idle connection adds no delay and a busy one makes few system
  calls. The queue is drained only while the socket accepts bytes, so a stuck peer's backlog stays on the heap, counted
  against 128 MB, and shares its payloads with the copies for other peers.
- **Two kinds of failure.** A call that never left the queue fails as `UNAVAILABLE`; one that was written fails as
  `UNKNOWN`. The layers above turn that into "certainly not applied" and "resend with the same key".
- **Heartbeats.** A machine that loses power closes no connection, and after a partition TCP may wait minutes to
  retransmit. Five seconds of silence ends a connection; redialling starts after 20 ms, and at once when that peer dials in.
- **The dialler proves the secret first**, and both proofs cover both nonces, both node ids and the service. So a
  stranger gets nothing to guess against, a recording is useless, and a node that has taken over another's address never
  gets its messages. Later frames are not encrypted, and were [at first not signed](../bugs/frames-are-unsigned-without-tls.md), which is why listening beyond loopback needs consent.

Later, two services came to share a connection both ways, and most heartbeats stopped; see [frames.md](frames.md).

## Measurements

A throwaway program: two transports in one JVM (ZGC) over loopback, 1 KB calls with 32-byte replies on one connection,
4 s a rate, second round after a warm-up. One run each, on a shared 32-core machine with a load average of 3. CPU is for
both ends and the pacing thread.

| | 10,000/s: p50 / p99, CPU a call | 50,000/s | peak, 1,000 in flight |
|---|---|---|---|
| epoll | 139 / 252 µs, 100 µs | 133 / 226 µs, 26 µs | 980,000/s |
| NIO | 159 / 362 µs, 104 µs | 130 / 289 µs, 26 µs | 890,000/s |

The process used about one core at both rates, so the cost is in waking threads rather than in messages, and batching
makes five times the load almost free. Native epoll was expected to matter and barely does: the difference is within the
noise of single runs. In the first round the p99 was about 100 ms, while the JVM warmed up and the connection was made.

## Sockets on demand

With eleven services, a node kept 22 sockets to every other, or 2,178 among 100 nodes. Now only the connection that carries heartbeats is always open. Another is dialled at its first use, and frames wait for its handshake.
It is closed after two or three minutes without use. The two that are used both ways stay once they are open, since the peer may be calling on them. An empty usage report is no longer sent, so an idle
pair that shares no group needs 2 sockets, and 2 more if they compare clocks. Under load every gateway still talks to every leader, and usage still goes from all to all.
