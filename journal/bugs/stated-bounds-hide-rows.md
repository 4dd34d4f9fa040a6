# Bounds that a commit stated wrongly hid rows

**Found by** an independent reviewer (a model), by reading.

**How it showed.** A file with the ids 0 to 2 was committed with the upper bound 0, and `WHERE id = 2` found nothing.

**Cause.** A commit decoded only the schema in a footer, and with an upload receipt it read no footer at all.

**Fix.** It now compares each column's bounds and nulls with the footer's, and keeps no statistics for a column that the footer contradicts. It does not refuse the file, since a footer's own bounds may be loose.
A receipt has a digest of four bytes for each of the first 100 columns, and spares the read only if those match what the commit states. We weighed putting the bounds themselves in the receipt, but large commits would then have outgrown the limit on a request.

**What is left.** Avro and ORC files, columns without statistics in their footer, row groups past a footer's first 4 MiB, and footers that are wrong themselves. Files that were committed earlier keep their bounds.

**Cost.** An upload and a commit decode whole footers. A receipt is up to 540 characters longer. It no longer spares the read if statistics are stated for a file without ids, or in another mode than Iceberg's default. None of this was timed.

**Tests.** The first case of `SqlReadsIT#boundsThatACommitStatedWronglyHideNoRow` was an expected failure before, with other numbers. `StatedMetricsTest` checks for each type that right statistics are kept. `SqlReadsIT#norIfTheFooterHasNone` is expected to fail.

**A repair.** In a whole build on a crowded machine, `WideTablesIT` then ended its node of 256 MB with an `OutOfMemoryError`. Each of 32 files of 1,000 columns had a whole row group decoded from the first 64 KiB of its footer, which was useless, before it waited for a place to read the rest. A long footer is now decoded only in that place, and a column's chunk at a time. The failure did not repeat alone, so we compared the collector's logs of one run each: the heap was nearly full for about 60 s before and 10 s after, with 12,207 and 3,471 stalled allocations.
`FooterReadsTest#onlyTheStartOfALongFooterIsRead` demanded a read of 64 KiB, which cannot hold the statistics. It now demands the bound of 4 MiB, and `#fewLongFootersAreReadAtOnce` demands that a tenant has only two such reads at once.
