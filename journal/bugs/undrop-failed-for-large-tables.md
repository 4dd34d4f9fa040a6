# UNDROP failed for large tables, and forgot former names

**Found by** an independent tester (a model).

**How it showed.** A table of 10,400 partitions got "write fewer partitions at a time", and one with a `fixed` column failed too. After an `UNDROP` that worked, senders who used a column's old name got a new column, and a dropped `email` was stored again.

**Cause.** `UNDROP` was a `CREATE TABLE AS`, with that statement's limits and a fresh definition.

**Fix.** It copies the files and the definition with `TableCopier`, which restores from backups use too. See `design/undoing.md`.

**Cost.** The node that runs the statement reads and writes each file once.

**Test.** `NewRowsIT#anUndroppedTableKeepsItsFilesFormerNamesAndIdsButNoOffsetInItPasses`.
