# Trino cannot use a table that lost a partition column (open)

**Found by** an independent tester (a model).

**How it showed.** After a replacement without that column, Trino's `INSERT` fails with "Type cannot be null". After `DROP COLUMN`, so does its `SELECT`. Nothing is lost or wrong.

**Cause.** A table keeps its former specs, as Iceberg requires while any snapshot has their files, and Trino 476 binds each to the present schema.

**Fix.** None was tried. Hiding such a spec is safe only once no retained snapshot has a file of it, which a load cannot cheaply tell.

**Cost.** None.

**Test.** `TrinoIT#writesATableThatHasLostAFormerPartitionColumn` is expected to fail.
