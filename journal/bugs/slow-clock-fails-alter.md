# A worker with a slow clock failed ALTER TABLE

**Found by** an independent tester (a model).

**How it showed.** On a worker that was two minutes slow, `ADD COLUMN`, `SET` and `CREATE OR REPLACE` failed with "Invalid update timestamp".

**Cause.** Iceberg's builder dates a change by the machine's clock, and compares that with the table's two logs.

**Fix.** SQL and the Java client, which had the same fault, give the builder metadata without those logs. Only the changes are sent, so nothing is lost, and it costs nothing.

**Test.** `UndatedMetadataTest`.
