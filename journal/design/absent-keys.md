# Looking up keys that are not there

## The problem

A commit must know that its table does not have the file already, so each replica looks up each new path. Nearly always it is absent. Expiry likewise asks whether each
snapshot is held, and a late request key asks for its row. RocksDB has filters, but it asks one for each level, each behind an index and the block cache, and all of that is cold.

In the mixed load at 1,200 writes a second, on ten cores, the look-up of paths took 34 µs a write on the leader and 30 µs on the two followers. That is a third of the leader's time
for landing a commit. Held snapshots took 12 µs more, and request keys about 8.

## Options

| option | result |
|---|---|
| One Bloom filter for a whole database, filled when it opens | A throwaway had this. A start then reads every key, memory grows with the catalog, and deleted keys fill it up for good. |
| Remember the gaps between keys | Not built. New paths are random, and a table's other paths lie among them. |
| Note in the table's row that it has no such rows | Not built. Nearly every table has some, since each merged file gets one. It would also be a change of format. |
| **A filter for each range of keys whose look-ups keep failing** | Chosen. |

A range is the keys that share 13 bytes, which is one kind of row of one table. After four failed look-ups in a row, `FilteredRows` lists the range's keys and keeps a filter of them, to which
every later write adds. A listing costs about as much as those four look-ups, so a table that is seldom written never pays much more than it did.

- A listing gives up after 32 keys for each failure that led to it, and at 2,048. The next try then waits for twice as many failures. So a table with more rows of a kind has no filter, and is no slower than before.
- A filter has room for twice its first keys. When it is full it is dropped and made anew, which forgets the deleted ones.
- Filters share a budget, which is half that of the group's cached rows, and the least recently used go first. If there are too many ranges for it, they go before their fourth failure, and nothing is listed.
- Only commands use the filters. A query reads an older snapshot, whose keys a new filter may lack.

Nothing is stored, and no answer depends on a filter, so replicas need not agree on them.

## What it gains

These are shares of the samples of all applying threads, in one profile of the mixed load each. The first ran at 1,200 writes a second on ten cores of a busy machine. The second ran at 500 on eight crowded ones, and its build had other changes too,
so only the first three rows can be put down to the filters.

| | before | after |
|---|---|---|
| finding a new file's path | 12.1% | 1.7% |
| asking whether an expired snapshot is held | 2.5% | 0.6% |
| listing ranges, and adding keys to filters | | 0.2% |
| all look-ups in RocksDB | 22% | 4.5% |

The second profile began after 50 s of load, when most busy tables already had their filters. Neither had a catalog of full size.

A request key that is older than its table's newest is still searched for among the newest snapshots' rows, which are there. On nine overloaded servers that took 1.3% of all CPU, since overload puts keys out of order.

## The store's index

Each of an upload's three holders asks whether its key has a row, and it has none. At full size, on nine servers of 8 cores that could not keep up, these look-ups took
about 1.7% of all CPU. Of that, 0.8 was on the HTTP loops and 0.7 on the store's one writer, for which every upload waits. On a small cluster they took 14 µs an upload.

We first suspected the settings. The index has whole-key filters in its memtables and 10 bits a key in its files, but its cache reserves nothing for them, so data blocks can push them out.
A throwaway program opened 3 million rows in 14 files, ten of them in the first level, behind 32 MiB of cache. It looked up present and absent keys in turn, on eight overloaded cores.

| µs of CPU, two rounds | present | absent | blocks of index and filter that were read again, in 80,000 look-ups |
|---|---|---|---|
| as it is | 25, 28 | 15, 17 | 2,467 |
| with four fifths of the cache reserved | 30, 27 | 17, 17 | 0 |

So the guess was wrong, and the settings stayed. The price is that of asking each file, and not of reading.

Ranges do not suit the store, where a table's files are spread over all nodes and never stop coming. `RowPresence` keeps one filter of all rows, and meets the first option's three faults like this:

- A start does not wait. Look-ups go to RocksDB until a background job has listed the keys, a page at a time and past the cache.
- A filter has room for twice its first rows, and stops growing at 64 MiB. Beyond 32 million keys it passes more of the absent ones, and RocksDB's filters take those.
- It is made anew when its room is used up, which forgets deleted keys and costs one listed key for each row that was put.

It hears of a key inside the database's one method of writing, before RocksDB does. Repair, replay and moves all write through that, and nothing is stored, so none of them can make it wrong.
A listing first waits for a write that is under way, and gives up after one that has failed, since that may yet appear when the database is opened again.

Afterwards RocksDB was gone from the uploads' stacks on the small cluster. We have not profiled the full size again. There, look-ups of rows that *are* present cost twice as much as
these did: 1.4% of all CPU to move the live objects of half-empty packs, and about as much for deletes. No filter helps with those.
