# Rows that 0.1.0 filed in the other era stayed hidden

We knew of it from the work on [pruning](../design/pruning.md). Under `year` or `month` of a `timestamptz`, SQL in 0.1.0 put March of 44 BC and of AD 44 in one file, with the partition of whichever row it took. A filter for the other row skipped that partition, in every reader.

We had declined to look in the mirror of each year, because `t < x` then rules out no partition. That is the wrong trade, but it need not be made for every table. A table that a later release created starts at edition 0 of its manifests, and one from 0.1.0 never has that edition.
So only tables above edition 0 treat a partition as also holding its mirror. Those include younger tables in which a column has changed its type.

In such a table, `t < x` reads the entries of all later years or months, and judges their files by their bounds. A file with no bounds for the column is kept. We did not measure that.

`MixedErasTest#aListingFindsTheRowsOfBothEras` shows it for SQL, the Java client, `T/files` and `T/plan`, which share the listing.

## What failed for engines

An engine that reads manifests still missed these rows, and the others that 0.1.0 misfiled. It trusts the one partition that an entry has, and no partition is true of such a file. Showing the file under a spec with no fields would part it from its delete files, and bring deleted rows back.
Only a rewrite can cure it, and compaction did not split a file between partitions, so that was left to the `UPDATE` that the changelog gives.

We looked again at having compaction do it, and built nothing. It visits only partitions that have changed, so it would need a stored cursor over every old table. The shard lets a rewrite pass an equality delete because the rows stay in their
partition, so a move would need a new rule there too. And an engine would still miss the rows until that turn, and for good in earlier snapshots. Refusing to render such a snapshot would shut engines out of the whole table for one row.

We then tried four ways of showing the file, on Iceberg's Java reader. The table had the mixed file, an equality delete in its partition, and a file in another partition. Each way found the misfiled row.

| what engines are shown | what went wrong |
|---|---|
| The file under a spec with no fields | The delete no longer reached it. |
| Its spec with the transform `void` | The delete also reached the other partition. |
| Its spec with an unknown transform | The delete no longer reached it. |
| Its spec with a source column that does not exist | The scan was right. But no engine can work out a partition of that spec, so writers would need a second one, and an upsert's deletes under it would miss the old rows. We did not run that, or any other reader. |

Each trades a missed row for a wrong one, so none was built.

## Compaction refiles them

Our objections to that proved small. A worker needs no stored cursor: it lists an old table's additions once, remembers in memory how far it came, and lists them again after a restart.
The shard needs no new rule for conflicts: the move is a `replace` with `unedited-since`, so it lands over appends and loses to any delete. The outputs have the sequence number that was read, so no older delete of their new partition reaches them.
A table that nobody writes would get no turn, so the first command that reaches a table from 0.1.0 plans one.

A file is suspect only if a bound is before 1970 or in the far future, and a bound or a null does not belong in its year, month, day or hour. The outputs' bounds belong, so it ends.
A row stays where Iceberg's Java library would file it, even wrongly, because an engine's equality delete looks for it there.

**Tests.** `RefilingTest`. With refiling turned off, five of its six cases fail; the sixth guards the rows that must stay. Without `unedited-since` a deleted row comes back, and without the planned turn a table that is only loaded is never refiled.
We also wrote four tables with the real 0.1.0: both eras under `year` and under `month`, and infinite timestamps and dates beside nulls. After the upgrade, PyIceberg planned no file for AD 44.
One turn later it planned one, each table had one `replace`, SQL gave the same rows, and `check` found nothing. That was one run by hand.

**Cost.** Each turn of a table from 0.1.0, or with a retyped column, that is partitioned by time takes one more pin and lists its new files' statistics. We did not measure that.

## Engines are refused until then

An engine still missed these rows until that turn, and for good in earlier snapshots. We had declined to refuse such a snapshot, since one row then shuts engines out of it. But a wrong answer that nobody notices is worse.
So a manifest list is now refused, with the file's name and the cure, if its snapshot has a file that compaction would suspect. SQL, the Java client and server-side planning still read it rightly.

Refusing while rendering would have been shorter, but would have passed the lists that earlier releases stored. The check is made when a list is served, and only for a table above edition 0 that is partitioned by time.
A node lists such a table's files once, and then only those added since a snapshot that it found sound. We did not measure that.
`MixedErasTest#anEngineThatReadsManifestsIsRefusedWhileTheFileIsLive` replaces the expected failure.

## What is still open

Only a file's bounds can show that it is misfiled, short of reading every old file, so one whose bounds show nothing is neither refiled nor refused.
The changelog's `UPDATE` is still needed for an integer whose `truncate` overflowed, an hour that wrapped around as in Java's library, a file with no bounds or with rows of over 16 partitions, and a table whose compaction is off.
A table whose edits overtake every attempt is tried again each quarter of an hour. An equality delete under the row's former partition still misses it if the move was that `UPDATE` or an engine's rewrite, or if an engine sends the delete, since its commit does not say what it read.

**A sound file with loose bounds** was refused to engines for good, as a review of the manual (by a model) noted. Refiling read it, found no row to move, and left it. It now copies that file too, which gives it exact bounds.
That costs one rewrite, and engines are still refused until then. `RefilingTest#aSoundFileThatEnginesAreRefusedForItsBoundsGetsExactOnes` covers it.
