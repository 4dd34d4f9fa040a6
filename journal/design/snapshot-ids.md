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

## An overtaken replacement is renumbered

Java never rebuilds a replacement, so one that was overtaken resends its stale number on every retry. At first we refused it.
Seven tests of the compatibility kit then failed, and no replacement could ever land beside a native writer.

| option | verdict |
|---|---|
| Refuse | Safe, but the statement cannot succeed on the tables that we exist for. |
| Accept the stale number, as Iceberg's builder does | The counter goes down, and two snapshots share one of our ids. |
| **Land it at the next number, with its own snapshot id** | "Never renumber" exists because the number is baked into the engine's manifest list. We keep none of its manifests. |

Sequence numbers only decide which deletes reach which rows. A replacement shares no file with what came before, so adding
one amount to all its numbers changes no answer. Each condition closes a case where that would be false:

- **It must say that it replaces:** it removes `main` or sets the whole definition, and asserts nothing about `main`. A missing
  parent is not enough. That is also a first append from a client that asserts too little, and would wipe the table.
- **It keeps none of the table's files,** whose numbers would not move with its own.
- **Explicit numbers move too.** A transaction can hold a rewrite that keeps an earlier number, with a delete in between.
- **Its ids are random.** One that equals its sequence number could not be kept.

`StockClientIT` checks reads, equality deletes on both sides of it, tags, incremental reads and later commits. `LostRepliesIT`
checks that a resend discards nothing more, also once the snapshot has expired.

Two prices remain. `CREATE OR REPLACE t AS SELECT ... FROM t` discards the commits made while it ran, as it does in
every Iceberg catalog; they stay in history. And the stale number no longer stops a replay, so a copy that arrives after both
its request key and its snapshot have expired counts as a new replacement.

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
