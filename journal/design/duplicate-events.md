# Dropping duplicate events

## The problem

SDKs resend events in other batches, which a request key cannot catch. A vendor needed a second table and a `MERGE` for each customer.

## The design

Each node batches its own posts, so only the table's shard can decide. It keeps a row for each id, which is written by the command that commits the event's file. So an attempt that fails leaves nothing, and failover, splits and backups need no code.

| choice | instead of | why |
|---|---|---|
| ask the shard first, and let the commit check again | commit, and encode again if the shard names duplicates | If one event in a hundred is resent, nearly every batch would be encoded and uploaded twice. The question is a read, off the thread that applies commits. |
| half of a SHA-256 | 64 bits, or a Bloom filter | With a billion ids in a window, 64 bits would lose an event in one window of 37. |
| a sweep over the ids | a list of each commit's ids, with a timer | The list doubles the bytes, and each delete would need a read, in case the id had landed again. |
| ids in the parts of a staged commit | one command | A post of a million events would hold the shard for seconds. |

The sweep comes last in a tidying. As a timer it would come first, use up each step's budget, and let the table's expiry fall into arrears, which slows its writers.

A resend finds all its own ids known. So a post that dropped any keeps its receipt with its key, and one that kept none is told that it dropped nothing.

## When an id counts

Each snapshot has a set of *landings*, and an id counts while the head's set has a landing of it that is within its window.

| commit | its set |
|---|---|
| a restore | that of the restored snapshot |
| one that leaves no data file | none |
| one that removes every data file of the snapshot that it read, and adds none or says that it emptied the table first | the landings after that snapshot |
| any other | its parent's, and its own |

No set is stored. An id's row lists its landings, up to 101 of them, and each restore or emptying leaves one row. That costs a seek only for a duplicate from before such a commit. `DuplicatesModelTest` keeps the sets whole, and compares.

Release 0.6.0 kept one landing for each id, and took any snapshot with no data file for an emptying. Testers broke both, so we weighed these:

| option | why not, or why |
|---|---|
| only `TRUNCATE` forgets, by a flag | An engine cannot send one, and `DELETE ... WHERE true` would differ from it. |
| any commit that removes all the files that it read | An `UPDATE` of a small table does that too. |
| the shard compares the removed files with the read snapshot's totals, and a commit that also adds rows must say so | Chosen. Only a transaction needs the flag, and the shard checks its claim. |

A post asks before it commits, so its commit names the head at which it dropped events, and conflicts if anything has been discarded since.

## What it takes

Three nodes took posts of 500 events with ten fields and new ids from 48 senders, for 7 s a run, without and with a key in turn. Nodes and senders had 8 cores to themselves, while 2.5 cores were stolen from the whole machine.

| tables | round | events a second, without | with | all nodes' CPU for an event, without | with |
|---|---|---|---|---|---|
| 1 | 1 | 65,300 | 38,400 | 23 µs | 69 µs |
| 1 | 2 | 60,800 | 35,600 | 23 µs | 64 µs |
| 12 | 1 | 94,400 | 73,700 | 30 µs | 60 µs |
| 12 | 2 | 90,000 | 69,300 | 28 µs | 62 µs |

One table kept 59% of its rate, where the aim was half. The 77% of twelve tables flatters, since without a key those senders wait for the batch's interval, and could not pass 96,000.
An id costs 30 to 46 µs over all three nodes, so nodes that are short of CPU keep only a third to a half of their rate. On a machine with a load average of 200 to 470, the same runs kept 48% to 74%.

By its layout, an id's row has a key of 29 bytes, of which 13 are shared with its neighbours, and a value of about 10. We have not measured its size on disk.

## What stands in the way

An id costs four reads and three writes of RocksDB across three replicas. We have not profiled how the cost divides between those and the smaller batches: a batch ends at 1,500 ids so that it lands in one command, and a busy table therefore makes more files.
A command of 2,048 ids holds up the shard's other tables for milliseconds. The ids count toward no quota.
