# Savepoints and prepared statements ran a node out of memory

**Found by** an independent tester (a model).

**How it showed.** One credential ended a node with long names of savepoints, or of columns in prepared queries.

**Cause.** Neither was charged to `postgres.memory-bytes`.

**Fix.** Savepoints and a cursor's columns are charged, which replaces the limit of 64 savepoints. A prepared statement keeps only a digest of its
columns.

**Cost.** A savepoint can be refused for lack of memory.

**Test.** `test_postgres.py#test_savepoints_count_against_their_tenants_memory`.
`SmallHeapIT#preparedStatementsDoNotKeepTheirColumns` counts the columns in a node's heap. It came after the fix, and failed when statements were made to keep them again.
