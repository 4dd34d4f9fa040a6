# Undoing a statement or a drop

## The problem

At a commit a second, the snapshot before a `DELETE` expired after 17 minutes, and a young table had no hourly point yet. A drop was final, and a restore discarded later commits without a word.

## The snapshot before a statement

Holding it at once would give every edited table held snapshots, though most never reach their count. So its id waits in a list, and becomes a restore point only when the count would expire it. An append compares one number.

A model that merges every minute would make 10,000 points in a week, and every load lists them. Keeping the newest 100 would let that model push out a mistake within two hours. So the points whose statements touched the fewest rows go first.

We meant to keep the snapshot under any maximum. But setting the maximum to 1 after a `DELETE` is how users erase at once, so that one value keeps none.

## A drop

A dropped table never comes back, so `UNDROP` makes a new one. A table's files cannot leave its location, and so the rows are copied, by the code of `CREATE TABLE AS`. That costs as much as the table, and fails on files that SQL cannot read.
Renaming into a bin would be instant, but a client that still has the UUID would reach the table again.

The drop takes the hold that an engine's load takes, in the same command. Collection, splits and tenants' deletion already respect that. The home shard keeps one row for each name, so that finding the table asks no other shard.
It also counts those drops, and past 1,000 a tenant's drops keep nothing. One that drops 100,000 tables an hour would otherwise keep 2.5 million in shards that others share. The price is that such a tenant cannot undo its own mistakes.

## Consent to a restore

The command counts the commits that it would discard, and one that lands between the count and the restore is not counted. The HTTP route asks for no consent, since programs use it. Either restore can itself be undone.
