# Undoing a statement or a drop

## The problem

At a commit a second, the snapshot before a `DELETE` expired after 17 minutes, and a young table had no hourly point yet. A drop was final, and a restore discarded later commits without a word.

## The snapshot before a statement

Holding it at once would give every edited table held snapshots, though most never reach their count. So its id waits in a list, and becomes a restore point only when the count would expire it. An append compares one number.

A model that merges every minute would make 10,000 points in a week, and every load lists them. Keeping the newest 100 would let that model push out a mistake within two hours. So the points whose statements touched the fewest rows go first.

We meant to keep the snapshot under any maximum. But setting the maximum to 1 after a `DELETE` is how users erase at once, so that one value keeps none.

## A drop

A dropped table never comes back, so `UNDROP` makes a new one, and a table's files cannot leave its location. Release 0.6.0 copied the rows with `CREATE TABLE AS`. That failed past 10,000 partitions and on types that SQL cannot write, and it lost the columns' former names.
Now `TableCopier` copies the files, as it does for a restore from a backup. The statement pins the dropped table, has its node make a staged copy, and then names that as any new table is named.
One keyed request for all of it would have been simpler, but it could not be cancelled, and its key would be too old after a long copy. The copy lists its files through the pin, so it stops when the statement ends.
Renaming into a bin would be instant, but a client that still has the UUID would reach the table again.

The drop takes the hold that an engine's load takes, in the same command. Collection, splits and tenants' deletion already respect that. The home shard keeps one row for each name, so that finding the table asks no other shard.
It also counts those drops, since a tenant that drops 100,000 tables an hour would otherwise keep 2.5 million in shards that others share.

| past the bound | verdict |
|---|---|
| keep nothing, after 1,000 drops | Release 0.6.0 did that, and a tenant's scratch tables could use up its undo. |
| give up the oldest | A script that drops 1,500 tables by mistake loses 500. |
| refuse the drop | It stops a busy tenant's pipelines for a day. |
| keep it for an hour, after 100,000 drops | Chosen. The tenant above then keeps 200,000. |

A table that never had a row keeps nothing, so that it does not hide its predecessor. That is read before the drop, so the drop's command requires the same snapshot, and is made again if it has changed.

## Consent to a restore

The command counts the commits that it would discard, and names the head that it counted to, so that it counts again if another lands first. The HTTP route asks for no consent, since programs use it. Either restore can itself be undone.
