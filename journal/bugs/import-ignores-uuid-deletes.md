# An import ignored deletes keyed by a UUID

**Found by** an independent tester (a model).

**How it showed.** A table of 100 rows with 10 deleted was imported whole.

**Cause.** Iceberg's library compares the bounds of UUIDs as signed numbers, and so attached no delete to the file.

**Fix.** `UuidDeletes` attaches such deletes by partition and sequence number alone.

**Cost.** Each data file is checked against all of them. Not timed.

**Test.** `UuidDeletesTest`, which also shows the library's fault.
