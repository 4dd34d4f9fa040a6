# Capped row groups, and sorted partitions

## The problem

Compaction wrote row groups of up to 1.5 million unsorted rows. A query for the last hour then read 13 times more, and every group held every user.
In plain DuckDB, sorting by user with small groups took one user's timeline from 266 ms to 22.

## Row groups

Iceberg's writer ends a group only by its bytes. A byte limit could be guessed from the inputs, but tiny inputs are mostly footer, so the guess would be far off
in the usual case. `RowWriter` instead calls the writer's private method every 122,880 rows. If an upgrade removes that method, every test that writes a file fails.

## Sorting

| choice | why |
|---|---|
| Only quiet partitions are sorted | Sorting by user made a last-hour query 2.6 times slower in plain DuckDB, and a busy partition's rows are merged several times. |
| Each file is sorted by itself | A merge stays one short commit. A query then reads one group of each file, and not one file of the partition. |
| Runs go to unnamed temporary files | A full file's rows do not fit the heap, and the object store would keep three copies of each run. |
| A sorted merge is dropped if a position delete overtakes it | Following the delete would need every row's former place, and the partition is no longer quiet. |
| Orders with transforms are ignored | Sorting by the source column is another order, and an engine may trust a file's `sort_order_id`. |

In `SqlAnswersIT#aSortedTableGivesOneUsersRowsFromFewRowGroups`, one user's rows fetch under a third of a table of five row groups. We have not timed the sort, nor
its effect on commits.

## Not done

Setting an order does not bring settled partitions back to compaction. `CREATE TABLE` has no clause for it.
