# Manifests as rows

## The problem

A commit must cost what it changes. The measurements in [main-job.md](main-job.md) show the two usual designs each
breaking that rule in their own way.

| option | a commit writes | what grows |
|---|---|---|
| Iceberg's files | a manifest, a manifest list, and the whole history as JSON | with the table's history: 7 ms at 40 snapshots, 94 ms at 4,600 |
| DuckLake's rows in one database | a few rows, under one snapshot counter for the lake | with the lake: 18 ms, then 410 ms with 2 million dead rows; 64 writers get 58 commits a second between them |
| **Rows in the table's own shard** | 8 rows through one log entry | nothing |

We took DuckLake's idea that an entry carries the snapshots that added and removed it, and Iceberg's idea that each
table has its own pointer. Iceberg's files become a view, rendered when an engine asks.

## Laying out the rows

These were settled by counting rows, not by timing alternatives.

**Where the entry lives.** Keyed by adding snapshot, a listing of one day needs an index and a point read for each
file. Keyed by partition, it is one range scan. Listings are the frequent read, so the entry is keyed by (partition,
adding snapshot, ordinal), and "what did snapshots a to b add" goes through a small index.

We first meant to fold that index into the snapshot row, as a list of the partitions touched, to save a write. It
fails when the last rendering is older than the floor: a table loaded hourly and committed to every 3 s has expired
those snapshot rows by then, and each load would render the whole table again.

**Removed files.** A listing of the head must not wade through the 28,800 files a day that compaction removes, so a
removed entry moves to a second key range. The first idea was to order that range by removing snapshot, and to list an
old snapshot in two phases: live entries, then those removed since. That returns a file twice if it is removed between
two pages. So both ranges have the same order, and a listing merges them; the page token is then just a key. When
nothing has been removed since the snapshot, the second range is not opened. The price is that a listing of an old
snapshot looks at every uncollected removed file in its partitions.

**Statistics without a schema.** Widening a table's bounds needs each column's type, and parsing a schema of 3,000
columns inside the state machine is out of the question. Each column's metrics carry a one-byte comparison order
instead. A wrong guess, found while writing it: we assumed that a field id keeps its type for life. Iceberg's
create-or-replace reuses ids by name, so an integer column can become a string, and comparing an empty string as an
integer would have halted every replica. A change of order now resets that column.

**Counts for metrics.** Each shard keeps one census row, adjusted by every command from the difference in the table's
row. It costs a commit one read and one write of the 6 and 8. Scanning for the counts would have been free on the
commit path, but is exactly the kind of work that grows with the catalog. The cost test caught its variable-length
integers making a commit 6 bytes dearer in a crowded shard; they are now fixed-width.

## Checking a file outside the log

The gateway looks each file up in the store before proposing, and the collector might delete and forget that file in
between. The plain rule is to check again if the table has forgotten anything since the check began. On a table under
constant collection that rechecks often, never lets a long check finish, and needs each gateway to track a recent log
position for every shard.

But a forgotten object keeps the time at which it was written. The table records the newest such time, and a file
written after it cannot be one of the forgotten. Fresh uploads always are, so the first attempt claims position zero,
and only a commit of old files is ever sent back.

We guessed that five checks would always do. They did not: `bench scale` uploads its files beforehand, so on its hottest
tables many commits name files older than ones already compacted and collected. The collector forgets them in a quick run
of small commands, each of which overtakes a check, and 33 of 300,000 commits were refused with 429. Checking on for 2 s
hid that, but only waited the burst out.

Each object's row now records when it became known, and the table keeps the latest such position among those that it has
forgotten. A file that was unknown at a check can only have been forgotten if it was added since, so older garbage overtakes no
recheck. We first assumed that being sent back proves a commit's files unknown. It proves that of one file: the shard stops at the
first, and a later one may be doomed but still in the store. So a recheck asks the table about all of them, and then the store.

## Request keys

A key must last an hour or as long as its snapshot, whichever is longer. A second index ordered by time would cost
another write a commit. Instead the snapshot's row lists its keys, and an expired snapshot's row stays, unreadable,
until it is old enough to take them along.
