# Deleted rows were never erased from Avro and ORC files

**Found by** a developer (a model), as a remainder of [an earlier fix](erasure-does-not-reach-everywhere.md).

**How it showed.** A delete file hid a row of such a file, and both files stayed for ever. So did a Parquet file whose delete file was Avro or ORC.

**Cause.** Compaction's reader processes opened only Parquet.

**Options.** The nodes already ship Avro's and ORC's own libraries, and Iceberg's reader for Avro, but not its reader for ORC. A copy into Parquet through Iceberg's readers would have needed one more library,
and would have lost the columns that the table lacks.

**Fix.** `AvroOrOrcFile` reads the columns that deletes need, and matches them to the table's by the same rules as for Parquet. Erasure then copies the file in its own format and schema.
An Avro row is copied byte for byte, and ORC's batches pass from its reader to its writer. The checks of [moved rows](equality-delete-misses-a-moved-row.md) and of rewritten position deletes use the same readers. Of those, only the first was run, with a delete file in Avro.

**What is left.** Such files are still not merged. An encrypted or damaged file cannot be copied.

**Cost.** A copy has no statistics in the catalog, and is compressed with deflate whatever the original's codec was. Nothing was timed.

**Tests.** The expected failure in `RowDeletesTest` showed the bug for Avro. `AvroAndOrcTest` replaces it, and was not run before the fix. It writes and reads both formats with Iceberg's libraries,
and deletes by keys of 14 kinds. Its case of a damaged file is expected to fail.
