# Queries as a service

A query runs for up to a day without its client, is read through any node, and survives its worker. So its state is
replicated. Nothing here was chosen by measuring alternatives; the reasons are arguments, and say so.

## Where the state lives

This was our first choice. We later [moved it to the home shards](queries-in-home-shards.md).

| option | for | against |
|---|---|---|
| the tenant's home shard | spreads the load and the outages | fairness between tenants needs one order over all shards, and every idle worker would poll every shard |
| a leader that pushes work to workers | no polling | a second membership and failure detector, with state outside the log |
| **one shard, from which workers pull** | the next turn is the first row of one index; an operator's listing is one scan | shard 1 down stops all queries |

A small query takes about six commands: submit, claim, save, end, and its share of two batched tidyings. Each also takes a
DuckDB process for milliseconds at least, so workers run out long before one shard does. An idle worker only reads, ten times a
second. The node that takes a submission claims at once unless it is half full, so a small query waits for no poll.

Every index (queue, leases, turns, tidying) is derived from the query's row in one function, before and after a change.

## Once, and only once

A lease cannot stop a paused worker from committing late. So the worker first saves the exact request and its key in the
query's row, and only then sends it. The log orders that save against a cancel and against a rerun's claim. After it, a cancel is
refused and the deadline no longer applies, and every later attempt sends the same bytes; the table's shard applies them once.
Looking the key up on a rerun and otherwise computing again would be simpler, but the rerun could fail and say so
while the paused worker's commit was still on its way.

Saves are numbered, because a save that timed out can arrive after a later one.

## Fairness without preemption

The tenant with the fewest running goes next. That alone does nothing for a newcomer when one tenant's twelve-hour queries hold
every slot. Preempting would throw hours away, and a cap on each tenant would idle the workers. A quarter of the slots go only to
tenants with nothing running, which costs a lone tenant that quarter.

Long polls have their own admission queue. In the queue for reads they would have held the four slots that commits leave.

## Results

Results are Arrow in the object store, cut between messages without decoding, so any node serves any page. A small result could
go in the query's row and save a write, but would then have stayed in the replicated log for no stated time. It [goes there now](small-queries.md) that the log is erased on time. Each run writes under its own
name; a sweep removes what a paused worker writes after the rest has been deleted.

## Flight SQL is a client

The Flight port calls the node's own HTTP routes with its caller's credential, and workers do so with a token for the submitter's.
That costs a loopback hop, and leaves one place that checks roles, revocation and limits.

What the stock JDBC driver taught us:

- It never refreshes the bearer token from its handshake, so an ordinary token would end a connection after an hour. Ours
  wraps the secret.
- It can cancel only a stream. A query that takes over a second is therefore waited for in its stream.
- It showed an `ENUM` as its index, and `255::utinyint` as 18446744073709551615, with no error. We had assumed that valid Arrow
  was enough. DuckDB's own export also turned the largest `UHUGEINT` into -1, and dropped a `TIMETZ`'s offset. The engine now
  casts such columns.

We also forgot that the audit takes any object outside a table for a leak; the torture run found that within minutes.
