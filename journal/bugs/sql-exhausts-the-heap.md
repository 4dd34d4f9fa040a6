# One SELECT ran node after node out of memory

**Found by** an independent tester (a model), on what one tenant can do to the others.

**How it showed.** `SELECT count(*)` of a table with 5,000 columns and 5,000 partitions, whose files leave the partition's
column out, ended its worker's node. The query then went to the next node, and again after each restart. So nearly did one
table of 10,000 columns at 250 snapshots.

**Cause.** The SQL that reads files repeats the list of columns for each kind of file, and a partition's value made each its
own kind. Files that each have other columns do the same, and their parsed footers stayed in the cache. Each pin kept its
schema twice. Nothing bounded any of these, and the ledger reran a query without end.

**Fix.** A partition's value is looked up by file, so such files are one kind. That mends the reported table only, so writing
the SQL now draws on an allowance of 32 MiB, for its text and the footers. A table that exceeds it is streamed, and a stream
halves its batches until they fit, so the query is still answered. A statement writes one such text at a time. A stream reads
only the columns that DuckDB asks for, which also shortens a count of a table that gained a column a day. Cached footers are
softly held, and are read in parts. A statement's pins may have 8 MiB of definitions.

A search for other products of two sizes found four. A `MERGE` repeats the table's columns for each clause, and `VALUES` a
column's type for each row; both are refused past 4 MiB. The checks of a write repeated a struct's path for each field at
each depth, and now share it. Each scan kept its own list of delete files, and these now have one limit. The last two have no
test of their own.

The ledger ends a query that has lost four leases, with 429, or with 500 if it was committing. A worker that is stopped hands
its queries back, which is not counted, so a rolling restart of any length is free. Forgiving a lease that had been held for
long was considered, but would let a slow cause go round for a day. The cap cannot prevent the second death, since one death
looks like any crash.

**Cost.** A query that meets four crashes, pauses or partitions now fails. A statement's footers are read one batch at a
time. The ledger has new fields, and a logged beat without them counts nothing. Speed was not measured.

**Test.** `WideTablesIT`, on a heap of 256 MB; `WorkerTest#aQueryWhoseWorkersKeepDyingIsEnded` and
`#aQueryOutlivesAnyNumberOfWorkersThatAreStopped`.
