# A DELETE dropped a column that the table never had

**Found by** an independent tester (a model).

**How it showed.** A committed file had a column that its table lacked. After a `DELETE` of one row, the column was added, and read as NULL in all the other rows. Without the `DELETE`, their values would have appeared.

**Cause.** The statement rewrites the file with the table's columns.

**Why the code stays.** The table had never shown those values, and no promise covers them. Any Iceberg writer that rewrites a file does so in the table's schema. Only compaction promises more, because nobody asks for it to run.
[The manual](../../docs/reference/columns.md) now says so.
