# Bounds that a commit stated wrongly hid rows

**Found by** an independent reviewer (a model), by reading.

**How it showed.** A file with the ids 0 to 2 was committed with the upper bound 0, and `WHERE id = 2` found nothing.

**Cause.** A commit decoded only the schema in a footer, and with an upload receipt it read no footer at all.

**Fix.** It now compares each column's bounds and nulls with the footer's, and keeps no statistics for a column that the footer contradicts. It does not refuse the file, since a footer's own bounds may be loose.
A receipt has a digest of four bytes for each of the first 100 columns, and spares the read only if those match what the commit states. We weighed putting the bounds themselves in the receipt, but large commits would then have outgrown the limit on a request.

**What is left.** Avro and ORC files, columns without statistics in their footer, row groups past a footer's first 4 MiB, and footers that are wrong themselves. Files that were committed earlier keep their bounds.

**Cost.** An upload and a commit decode whole footers. A receipt is up to 540 characters longer. It no longer spares the read if statistics are stated for a file without ids, or in another mode than Iceberg's default. None of this was timed.

**Tests.** The first case of `SqlReadsIT#boundsThatACommitStatedWronglyHideNoRow` was an expected failure before, with other numbers. `StatedMetricsTest` checks for each type that right statistics are kept. `SqlReadsIT#norIfTheFooterHasNone` is expected to fail.
