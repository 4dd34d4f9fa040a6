# One HTTP server for both ports

## The problem

The API and the S3 front each had a server of their own, with its own loops, connection states, timers and rule for too many connections. A fix to one
did not reach the other. A stopping node gave the API's requests two seconds and the S3 port's none. Only the API kept strangers from pushing out
tenants, and only the S3 port spared a connection that awaited a reply. Both accepted new connections on loops that a surge could saturate.

## What we built

`base/http` owns the sockets, and gives each request to a session as a `ServerExchange`. The API takes a body piece by piece on the loop, so that it can
count its memory. The S3 front waits on the loop for a small body, and reads a large one from a virtual thread. Both read from one queue, which stops the socket when
it is full.

| choice | why |
|---|---|
| Netty's parser stays | It was under 1% of a node's CPU for both ports together, so a parser of our own could not repay its risks. |
| One timer for each connection | The S3 port set and cancelled a timer for every request. Now a request only moves a deadline, which the timer looks at now and then. |
| A thread for accepting | By reasoning alone: a loop with thousands of ready sockets reaches its listener once in each pass. We did not time it. |
| Both rules for connections, on both ports | If every place is held by a connection that awaits a reply, a newcomer is still served, but stays among the strangers. |
| A stop waits up to 15 s for both ports together | `down` and the systemd unit kill a node after 30 s, and it must still hand over its shards. A request that only waits for a query's state answers at once. |

## One append

A commit and a posted file each had a loop for the case that the table's layout had changed under them, and the two loops disagreed on which refusals
might come from that. `TableAppend` is now that loop, and its result is a `CommitOutcome`: landed, refused, retry or unknown. A posted file used to hold a virtual
thread through its upload and its commit. With a `table-uuid`, a small one now has a thread only while it is checked. That check stays off the loop, because a small compressed file may
unpack to 4 MiB. We have not timed posted files before and after.

Batches of events keep a loop of their own. An attempt there answers some posts and not others, and a refusal splits the batch, so it has no single outcome.

[Loops and ticks](loops-and-ticks.md) has the measurements of the threads.
