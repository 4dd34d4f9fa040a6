# Pruning by what the data turns out to be

## The problem

Only constants pruned. So the latest 100 events, dbt's `ts > (SELECT max(ts) FROM this)` and any `MERGE` opened a table's whole history.

## Options

| question | chosen | turned down |
|---|---|---|
| where the forms are recognised | in DuckDB's optimized plan, where views are expanded and each has one shape | in the text, with the subquery run first and its value put in its place. That covers any subquery, but would raise errors that the query never meets, and plan twice. |
| the greatest value of a column | read from the files that can hold it, in a small query of its own | the greatest upper bound. A writer's bounds need not be values, and a loose one would hide rows. |
| | | the greatest lower bound, which is safe but prunes nothing if the model is one file |
| the latest N rows | the files with the highest lower bounds, until they have N values. Those with deletes do not count. | reading files newest first and stopping, which needs an operator of our own |
| a join | the other side's range, from its files' bounds, and only for the target of an edit | every join. It would cost each small query two more listings. |
| `= ANY` of constants | spelled as `IN`, which also lets a list with no type meet numbers and dates | reading the list from the plan's join |

A limit is kept as a description, and turned into a filter for each snapshot, so a direct read can reuse its analysis. The filter also becomes what the statement has read, so two `MERGE`s of disjoint keys no longer conflict.

## Results

The table has 30 daily files. Times are medians of three, over HTTP, on eight cores of a machine that lost 5.5 to its host. We have no time for the old build on those cores, so the files are what compares.

| | files read before | now | 6 million events | 60 million |
|---|---|---|---|---|
| the latest 100 rows | 30 | 1 | 86 ms | 505 ms |
| a sum since the greatest time of another table | 31 | 3 | 98 ms | 406 ms |

A `MERGE` of the latest 10,000 rows took 0.36 s at the small size and 0.32 s at the large one. That gain is shared with [delete files](sql-edits.md). We did not time dbt's two merges, but a test shows that the one with no key opens no file of its target.

## What stands in the way

- A filter under the `ORDER BY` or the `max` turns the limit off, since statistics cannot say how many rows pass it.
- The listing has every file's statistics for every column. It should ask for one column, or the catalog should keep files in order of it.
- A column is not followed through another join.
