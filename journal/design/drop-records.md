# Remembering drops without a row for each

## The problem

A table's shard can be rebuilt from a copy of any age, and then has tables that were dropped since. So the tenant's home shard kept a row for each drop, for ever.
A tenant that creates and drops 100,000 tables an hour added 876 million rows a year to one shard. We knew this from reading the code, and did not run for a year.

The opposite mistake is worse. A home that is itself rebuilt has never heard of some living tables. If it called those dropped, the review would delete them.

## Options

| option | why not, or why |
|---|---|
| Forget a drop after some days | An older copy brings the table back. |
| Refuse to rebuild from a copy older than that | It takes away the operator's last resort. |
| Join the rows of neighbouring serials into ranges | Our first plan. Serials skip up to 2^28 at random, so that a home which has gone back in time issues other ones. A range would therefore cover the tables of the lost history too. |
| Make serials dense between restarts, and then use ranges | A shard cannot always tell that it has gone back, and it would then issue a UUID twice. |
| A Bloom filter | A false match deletes a table. |
| Ask whether any name points to the table | It needs a walk over the tenant's names. And the review frees a table's name before it lists it under another. |
| **Behind a horizon, keep rows for the living instead** | The answer stays exact for a copy of any age, and the rows follow the number of living tables. |

## The horizon

A tenant's first drop notes the next serial, `first`. Each later table has a row from its naming to its drop. A drop still writes its own row, unless the horizon has passed that serial.
A chore notes the next serial, waits two days, moves the horizon there and deletes the drops' rows behind it, 1,000 to a command. So those rows last for two to four days.

The offender above now keeps at most 9.6 million of them, and a tenant that never drops keeps nothing. Tables from before `first`, which include all of earlier releases, keep a row for good when
they are dropped. Their number cannot grow, and nothing had to be migrated. A create and a drop each cost one more read and one more write.

Three things keep the horizon from passing a table that the home has lost.

- It does not move while a review is wanted, since the review is what lists such tables again.
- It does not move to a serial that was noted before the home's last rebuild. That chore can fall due before the home has asked for its review.
- A name that the review frees keeps its table's row. Only a drop deletes it.

`DropHorizonTest` drops 2,500 tables and finds as many rows as before. It also rebuilds the tables' shards from before a forgotten drop, and a home whose review comes a week late.

## What is left

- If an operator lets tables stay staged for over two days, and their shard is then rebuilt, the home takes such a table for dropped, and its creation fails.
- A table that a rebuild of its own shard has lost keeps its row in the home.
