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

## pyarrow's times before 1970

pyarrow 25 stores 1.5 seconds before 1970 as -1 second and -500,000,000 nanoseconds. We had listed such files as impossible to copy, but the copy keeps those numbers, and a delete by another column was erased.
What failed was reading such a time as a key, because `java.sql.Timestamp` refuses a negative fraction.

Iceberg's Java readers take that time for -2.5 seconds, which is their own fault. Our first plan was to match the true time, but they are the readers that apply equality deletes to ORC. Erasure would then drop a delete that hid a row from them, and the row would come back.
So a key is now read as they read it. `AvroAndOrcTest#soDoesPyarrowsFileOfTimesBefore1970` uses a file that pyarrow wrote, and its deletes by time were not erased before.

## Encrypted and damaged files have no fix

To erase one row and keep the rest, the rest must be decoded. An encrypted file's key is with its writer's key service, which no node can ask. In a damaged file we cannot tell which bytes are the row's, or which of the others some reader could still recover.

| option | why not |
|---|---|
| Drop the file | It loses the rows that were not deleted. |
| Copy what can be read | It loses the others in silence, and with them the chance to mend the file from a backup. |
| Overwrite the row's bytes | Rows are compressed together, and encrypted blocks are authenticated. |
| Refuse the delete | The row would then stay visible as well. |
| Refuse such files when they are committed | Damage can come later, and an engine that has the key reads its files rightly. |

So the file stays, and `compaction_unerasable_files` counts it. Its writer can rewrite it, or a commit can remove it whole.
