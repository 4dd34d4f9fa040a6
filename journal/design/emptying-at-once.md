# Emptying a table in one command

## The problem

A removal is recorded in the file's own chunk, with the id of the snapshot that made it. That id is known only while the table is reserved, so [a removal of millions of files](../bugs/truncate-stopped-the-writers.md) stopped the table's writers for minutes.

## Options

Only the last was built. The others were weighed by counting.

| option | verdict |
|---|---|
| Mark a range of chunks in each step, under the reservation | It spares both look-ups of each path. But every chunk still moves to another key, and 10 million entries are gigabytes, or 10 million rows if each commit was spread over partitions. Writers would still wait for minutes. |
| Mark with a stand-in for the snapshot's id, and let appends land meanwhile | Every reader would have to resolve the stand-in for as long as the entries last. |
| A permanent row that ends all files up to a snapshot | We had [rejected this](large-commits.md#removing-any-number-of-files), since garbage collection and the indexes of changes would need a second way to work. |
| **A note that lasts only until tidying has marked the chunks** | Only the readers of entries need to know of it. Garbage collection sees ordinary marks, a little late. |

## How it works

The commit names the snapshot that it read. The shard takes the removed totals from that snapshot's own row, after checking that none of its files has been removed since. It looks at up to 5,000 later removals for that, and assumes a conflict beyond.
That was all at first, until a run showed that SQL lists every file before it commits, to count the rows. At full size compaction would remove more than 5,000 newer files meanwhile, and every attempt would conflict. So the gateway now reads the later removals by pages, and tells the shard how far it has come.

The note says that snapshot S removed all that was added up to R. Listings, changes and the look-up of a path pass each entry through it. Other commits go on editing the stored chunks, and never see the note. We first meant to apply it when a chunk is decoded, but then any compaction that rewrote such a chunk would also have had to queue its files and correct the statistics.

Tidying marks the chunks with what is left of each step's budget, so expiry never waits for it. The files count as removed from the commit on. Had the marking counted them, it would have looked like a growing debt, for which writers are slowed.

Three things wait for the marking: the narrowing of bounds, the counts of NULLs, and a dropped table's retirement.

A listing of the snapshot's removals cannot use their index, which is still being written. It walks the index of additions, which has the same order. That also lists chunks which had gone before, so a page ends after 512 of those.

## Result

One run of `bench largest --factor 0.05 --delete`, on ten cores of a machine whose load was about 70, took 41.7 s for a staged `DELETE` of 269,600 files, and 6.9 s for a `TRUNCATE` of 231,017. By the code, that remainder is SQL's listing, during which writers go on. We timed no writer beside it, and did not run full size.

## Why not for partitions too

The totals of some partitions are in no row, and a filter's listing leaves out files that its bounds exclude, which must stay. The note would need the list of partitions. We did not build that.
