# Writes that read their target

## The problem

Two overlapping `MERGE`s that upserted one new key both inserted it. The catalog judged conflicts by files: a commit lost if a file that it
removes was gone. A statement that only inserts removes nothing, so it was sent as a plain append. The manual even said so, and called it snapshot
isolation, but nobody who writes a `MERGE` wants it.

Listing the siblings showed that the key was not the point. None of these shares a file with its rival, so each landed on rows that the other had changed:

| overtaken | by |
|---|---|
| `INSERT ... WHERE NOT EXISTS`, or `SELECT max(k) + 1` through a view | the same |
| `UPDATE ... WHERE k IN (2, 5)` | an `UPDATE` that makes another row's `k` 5 |
| `DELETE ... WHERE k = 1 AND EXISTS (k = 2)` | `DELETE ... WHERE k = 2` |
| `CREATE OR REPLACE` with the same columns, which has a row with key 5 | a `MERGE` that inserts key 5 |

The last reads nothing, so "reads its target" had to include "replaces all of it".

The aim is Delta Lake's WriteSerializable. Full serializability would let any ingest stop a `MERGE`, and on a table with a commit every 3 s no long one would land.

## Options

None was timed. Each but the last fails on a case that can be written down.

| option | against |
|---|---|
| a strict compare-and-swap | appends and compaction stop it |
| a lock on the table for each such statement | a 12-hour `UPDATE` blocks all others, a dead worker needs a lease, and native writers ignore it |
| one counter of non-blind commits, compared at commit | right, and constant in cost, but backfills of different days would stop each other, which they did not before |
| the worker walks `T/snapshots` since its own | costs every append in between, and after 1,000 of them the history has expired: ingest would stop it after all |
| the worker lists its filter again at the head and compares | costs the whole range, and compaction hides which commit a row came from |
| the commit carries the filter, and the state machine judges it | replicas of two versions may prune differently and then diverge. The pruning rules were being rewritten that same day |
| the gateway judges the filter just before it proposes | a resend can be refused, because the evidence has expired, while the first attempt is still on its way and lands. A refusal must mean never |
| **the counter in the log, and the filter in a read that the statement makes first** | one more read for each such statement |

## What was built

An *edit* is any snapshot but a blind append or a replace. The table's row keeps the last edit's id, and each edit's row names the one before it.

1. `GET T/edits` follows that chain back to the statement's snapshot, and tests the files that each edit added or removed against the filter that
   the statement had pruned with. It answers that they overlap, or gives the last edit that it looked at.
2. The commit carries that id as `unedited-since`. The state machine compares two numbers.
3. If another edit slipped in between, the statement asks again and proposes the same files under a new key. That loop already existed, for columns added meanwhile.

A blind append pays one branch and writes no more than before. A saved request that was once refused can never land, since the last edit only grows.

Removed files count even if they were added after the statement's snapshot. The first sketch skipped those, as rows that it had not seen. But an `INSERT`
does not reserve its snapshot, so compaction may move the rows that it read into a new file, and a `DELETE` then removes that one.

When in doubt it says overlap: if the snapshot before an edit has expired, so that the removed entries may be gone, or past 20,000 edits and files.
That costs a long statement on a busy table its work even when the other edit was elsewhere. Asking every 30 s and keeping the answer would close most of
that gap, and is not built.

The precision is that of pruning. A `MERGE`'s join key is no filter, so two on one table conflict unless `ON` names a range. Delta Lake has the same rule.

## Starting over

Five rounds were enough while conflicts were rare. Now each round of N upserts has one winner, so the last needs up to N. A statement goes on for at
least five rounds and five minutes, with a random pause of up to 250 ms. A test runs eight at once, and finds one row with a count of eight.

## What it does not cover

- Another engine's insert-only `MERGE` arrives as an Iceberg append, and cannot be told from a blind one.
- Tables that a statement only reads are not checked, as in Delta Lake.
- A `CREATE OR REPLACE` that changes the columns and reads itself still starts over for any commit, since it would otherwise discard appended rows.

# Commands that only look

`tenant retention acme` sent a `PUT` of an empty object, which meant "all defaults". Printing when no option is given would have left the same trap one step
on: `--min-snapshots 5` also reset a year's age to seven days. Reading and then writing in the command would lose a concurrent change, and leave the route as it was.
So the shard merges, as it already did for limits, and zero resets. In the log a negative value means "keep", so that older entries replay as they did.

Going through every other command and route found two more. `table properties` used Iceberg's load, and so held the head's files for 25 hours; it has a
route of its own now. `tag create` moved an existing tag to the head, which let the snapshot that it was keeping expire. `up --set`, `tenant limits`, `table alter`
and the console's form for limits already changed only what they were given.
