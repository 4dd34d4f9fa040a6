# Reading only what is new

## The problem

A model could not ask which rows had arrived since its last run. A watermark on the event's time misses late events. The exact way, `EXCEPT ALL` between two versions, opened 919 files
and took 22 s to find 500 events, and the shipped `sessions` model read its whole source on every run.

## Where the answer lives

| option | why not |
|---|---|
| a feed of the files that each snapshot added | It needs every small file until the slowest consumer has read it. A busy table expires those within 17 minutes, and the listing then omits them in silence. |
| a tag for each consumer | A tag keeps one snapshot, and not the range after it. |
| storing numbers only in tables that ask for it | The column would be missing just when someone first wants it. |
| **a number in each row** | chosen |

A new file stores nothing, since its rows' number is the id of its commit. So the commit's path gains two tests of empty fields. Compaction and SQL's rewrites store the numbers in a column with Iceberg's own field id,
which engines pass over. The entry says whether to trust that column, and gives the highest number. Without that mark, a file that was copied from another table would bring numbers of another history, and a consumer would miss its rows.
The shard clears the mark unless the commit vouches for it, which covers backups, imports and restores in one place.

A listing skips the files that were added up to the offset by seeking, and the merged ones by their highest number. Merged files that have a number in every row are read as a plain column, so that DuckDB skips old row groups. With `coalesce` it could not.

## When the numbers cannot tell

A restore, or a commit that swaps data files without vouching for their numbers, records its id in the table's row. A listing from an earlier offset is refused, and so is one from an id that a rebuild has skipped.
An engine's compaction changes no row, so its files get the highest number of those that it removes, and only an offset below that is refused. Its copy-on-write `UPDATE` gives no such bound.
A consumer that lags could still be served from the snapshot before the compaction, while that is retained. We have not built that.

## Offsets

We first meant to keep offsets as streaming writers' markers, which already follow restores. But engines are shown those as snapshots, and a replacement of the table would not end them. Table properties would make a new definition for each run, and no restore takes them back.
So the offsets are a short text that each snapshot inherits, and that a key in the summary sets. Every kind of commit carries a summary, a pin returns the snapshot, and a restore copies the text. The shard only compares strings.

`consumed()` becomes a constant before planning, because a subquery in its place prunes nothing. Keying offsets by UUID would let a source that was made again pass for a new one, and load everything twice. So a target with rows and no offset is an error.

dbt's strategies stage new rows in a table, whose commit would be the one to move the offset. The strategy `new_rows` therefore puts the model's query into one `INSERT` or `MERGE`.

## Proving that a statement takes the new rows

Release 0.6.0 asked only that the statement read the source. A bare column could then bind to a joined table, and the offset moved past rows that nobody had seen.

| option | verdict |
|---|---|
| require that the source's numbers are read | It passes `consumed() - 1`, an upper bound and a `LIMIT`. |
| look at the filter that DuckDB pushes into the scan | The optimizer may push it down or not, and a `LIMIT` does not show there. |
| list the bad forms | Upper bounds can be spelled in too many ways. |
| follow the numbers through the syntax tree, and allow one form | Chosen: `NewRowsProof`. |

The proof follows the column through subqueries and `WITH`, but not through views. Any other condition on the new rows' numbers is refused, even a harmless one, while ranking the rows of each key by them is allowed.
It cannot know what a filter on other columns is meant for, so dbt's adapter itself turns `consumed()` off under `--empty`.

## A hidden column

DuckDB's views have none. A table gets the column only where a query names it, and each `*` over that table gets an `EXCLUDE`. Forms that would take the column in unseen are refused.

## What it takes

One node had a table of 60 million rows in 353 files. We posted 500 events 14 times, and each time ran a query on the newer rows and an `INSERT` that consumed them, both through the query queue.
Each opened one file. The query took 134 to 349 ms, with a median of 235, and the `INSERT` 240 to 478 ms. The consumer's total was exact.
The node was cold, and shared 16 cores with a load average of 160, so these times are upper bounds. They do not show whether a quiet machine stays under the 0.2 s that we aim at.

The listing still seeks once in each partition, so it grows with their number. What the extra column costs compaction has not been measured.
