# Rows that 0.1.0 filed in the other era stayed hidden

We knew of it from the work on [pruning](pruning.md). Under `year` or `month` of a `timestamptz`, SQL in 0.1.0 put March of 44 BC and of AD 44 in one file, with the partition of whichever row it took. A filter for the other row skipped that partition, in every reader.

We had declined to look in the mirror of each year, because `t < x` then rules out no partition. That is the wrong trade, but it need not be made for every table. A table that a later release created starts at edition 0 of its manifests, and one from 0.1.0 never has that edition.
So only tables above edition 0 treat a partition as also holding its mirror. Those include younger tables in which a column has changed its type.

In such a table, `t < x` reads the entries of all later years or months, and judges their files by their bounds. A file with no bounds for the column is kept. We did not measure that.

`MixedErasTest#aListingFindsTheRowsOfBothEras` shows it for SQL, the Java client, `T/files` and `T/plan`, which share the listing.

## What is still open

An engine that reads manifests still misses these rows, and the others that 0.1.0 misfiled. It trusts the one partition that an entry has, and no partition is true of such a file. Showing the file under a spec with no fields would part it from its delete files, and bring deleted rows back.
Only a rewrite can cure it, and compaction does not split a file between partitions, so that is left to the `UPDATE` that the changelog gives.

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

`MixedErasTest#soDoesAnEngineThatReadsManifests` is expected to fail.
