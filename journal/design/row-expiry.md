# Rows that expire

## The problem

Keeping 13 months of events meant scheduling a `DELETE` for every table of every customer.

## The design

It is a part of compaction's turn, which already has a queue, a pin, readers and a way to come back to an idle table. A chore of its own would have needed a queue in every shard. The price is that it cannot run with compaction off, so that pair of properties is refused.

The limit moves once a day, at midnight in UTC. A limit that moved with the clock would cut through the oldest partition at every look. As it is, a table that is partitioned by day loses only whole files, by their statistics and unread.
Any other file gets position deletes. Rewriting it at once would copy a file that spans a month 30 times, whereas compaction rewrites it when enough of it is deleted, or erasure is due.

The commit names the definition's version, so a rule that has just been relaxed removes nothing.

## What is missing

No route says up to which snapshot deleted rows have left every disk. The shard knows when the collector has deleted a file. But the bytes then stay in the store's packs, the catalog's log and workers' caches, and none of those reports how far it has purged.
A route that answered by the settings' times alone would be no proof.
