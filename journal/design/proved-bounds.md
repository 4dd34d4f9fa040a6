# Bounds and partitions that we have proved

## The problem

A commit states each file's bounds and partition. We compared the bounds with the footer, and dropped them only if it contradicted them. We never looked at the partition.
Release 0.6.0 then began to remove files unread by both. Testers lost rows [by bounds](../bugs/delete-trusts-unproved-bounds.md) that stock PyIceberg had stated, and [by a partition](../bugs/large-delete-takes-misfiled-rows.md).

## New files

A commit keeps a column's statistics only if every row group bears them out. Avro, ORC and encrypted files keep none. It refuses a row that is outside its file's partition.
For that it takes the cheapest evidence that suffices.

| evidence | when | cost |
|---|---|---|
| the receipt | It confirms the stated statistics, and those lie inside the partition. | no read |
| the footer | The commit states no bounds for a partition's column, or cuts them short, as Iceberg does with text of over 16 characters. | the read that a commit without a receipt makes anyway |
| the rows | The footer has no bounds for that column, or the file is Avro or ORC. | a child process reads those columns, and begins no file after the commit's first 10 million rows |

The receipt's digests now cover the exact count of nulls and any gap in the bounds, so those of 0.6.0 match nothing. While releases are mixed, a commit whose receipt comes from the other release reads the footer.

Bounds cannot show that all of a file's values hash to one bucket. We test the two bounds, which catches a wrong hash, and believe the rest. Reading the column of every file would make an engine's commit as slow as its write. Nothing is removed by a bucket unless the filter names that bucket.

## Files that are already committed

| option | why, or why not |
|---|---|
| Rely on one walk over the old files | An earlier attempt did, and testers found the tables that it skipped: those that had never had a turn, and copies from an old backup. |
| Let every removal read every footer | In that attempt a `DELETE` of 2,000 whole files became four times slower, for new files too. |
| **Mark an entry when its commit proves it, and check the others when they are to go** | No mark means no proof, so a restore, a copy or an old backup needs no code to be safe. |

The mark takes three bytes, and needs level 7. For a file without it, a `DELETE` reads the footer and row expiry reads the rows. A removal by partitions reads the footer, and then the rows if it must, unless proved statistics show the partition.
It lists the files twice, so that the table's writers do not wait for those reads.

We timed a `DELETE` of 2,000 whole files three times each, on three nodes that shared three crowded cores. Release 0.6.0 took 0.7 to 1.8 s, and marked files now take 0.8 to 1.5 s.
The same files from 0.6.0 take 6.8 to 10.4 s after the upgrade, which is about 3 ms for each footer. That cost ends as old files are compacted or deleted. What the checks add to a commit was not timed.

Pruning cannot read footers, since it runs in the shard. For a file without the mark it ignores the bounds that stock writers get wrong, which are those of text, bytes and floats, unless the file states just one row group. The same goes for the chunks that hold such a file.
SQL then opens the file, and skips its row groups by the footer.

## Engines and old files

Manifests go on showing an old file's bounds, since their bytes must not change. A new series of manifests would have made every table render anew, and would have cost all large old files their bounds of text for good. So the few bad files are mended instead.

When a shard reaches level 7, it gives each of its older tables the look that follows a widening. So it does after a restore in such a table, and when a backup or a copy brings unmarked files. Compaction reads the footer of each unmarked file that it did not write itself, and rewrites the file unless that proves its statistics.
This also ends the hiding of rows by any other wrong bounds. It costs one footer for each such file, once, and was not timed. No removal depends on it.

Until then, or while compaction is off, an engine's commit gets 400 if it drops a file of several row groups whose footer does not prove its bounds of text or floats. That reads those files' footers, and nothing for an append. PyIceberg's overwrite of a whole table is let through.

## What cannot be proved

A footer whose own statistics are wrong makes every Parquet reader skip rows, whatever the catalog says. No footer counts NaNs, so that count is believed, and nothing is removed by the bounds of a float. `check --rows` names both kinds of file.
