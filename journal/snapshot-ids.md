# Two kinds of snapshot id

## The problem

We promise that a table's snapshot ids only increase, and the catalog leans on it: a file belongs to snapshot S if
`added <= S < removed`, and expiry is one moving floor. Iceberg's clients instead draw a random `snapshot-id`, write it
into their manifests, and keep it across retries. The server has no say.

## Options

| option | outcome |
|---|---|
| Replace the engine's id with ours | In earlier throwaway tests against a mock, an incremental scan then returned nothing and a conflicting overwrite committed. Clients also look for their own id after an unknown outcome, and would take a landed commit for a failed one. |
| Random ids for every snapshot | Breaks the promise, and every range over history would need a look-up. |
| **Our id is Iceberg's `sequence-number`; an engine's id is kept as an alias** | Format 2 already has a counter that rises by one with each snapshot. |

A native snapshot shows its own number as `snapshot-id`, so a table that no engine has written has one id everywhere.
A file's row carries the alias of the snapshot that added it, because manifests must show it long after that snapshot
has expired.

## Keeping the two apart

An alias must be at least 2³². A random 63-bit id falls below that once in two billion commits, and is then refused. With
2⁴⁰ it would be once in eight million, which is every few hours at 1,000 engine commits a second. A table would need four
billion commits for its own ids to get there. A hand-written client may send its sequence number as the id, and needs no alias.

## The counter must be checked by the server

A client writes `last + 1` into its snapshot, and a stale number gets 409. Iceberg's own builder waives that check for a
snapshot with no parent and then *lowers* the counter. Create-or-replace sends just such a snapshot, with no requirement
on `main`. So we check snapshots ourselves, and use the builder only for schemas, specs, sort orders and properties.

This has a price. Java never rebuilds a replacement, so one that was overtaken is refused on every retry, and seven tests
of the compatibility kit, which expect the last replacement to win, fail. As we render our own manifests we could renumber
it. We do not: `CREATE OR REPLACE t AS SELECT ... FROM t` would then discard every commit acknowledged while it ran, and
two conflicting commits would both have succeeded.

## The id is also a request key

Only Java sends `Idempotency-Key`. In an earlier throwaway test, a commit that was applied, answered 500, resent and
answered 409 made Java delete its committed manifests. So each commit gets a key from its last snapshot's id, with the
manifest list's path as fingerprint. That reuses the catalog's request keys, and needs no index by alias.

## Ids for expired markers

A streaming writer's last commit must stay reachable through parents after it expires.

| option | why not, or why |
|---|---|
| Hold back expiry | One stopped job keeps a busy table's whole history. |
| Copy the marker into the oldest retained snapshot's summary | All Flink jobs use the same keys, so there is no room when the retained snapshots are another job's. |
| List the real snapshot as the oldest one's parent | A rewrite that began at it would walk across the gap, find its start, and miss every conflict in between. An incremental read would skip rows. |
| **A stand-in whose id is a hash of the marker and the floor** | Nothing can have started from it before the gap was this wide. |

The oldest stand-in has a parent that does not exist. With none, a job that began on the empty table would take the
history for complete. `RetentionTest` holds the cases of a rewrite and a read.
