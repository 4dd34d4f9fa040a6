# Erasure did not reach three places

**Found by** a review of the manual (by a model), which named them as limits.

**Files of over eight times the target size** kept their deleted rows for good. That limit is there to keep ordinary merges short, and erasure had borrowed it. A merge streams,
and erasure rewrites a file once in a period at most, so it no longer has the limit. Such a turn can outlast its lease, and another worker may then repeat it in vain; this was not measured.
`RowDeletesTest.aDeletedRowLeavesAFileOfManyTimesTheTargetSize` failed before the fix.

**Files that compaction leaves alone** still keep theirs. A copy of such a file would change or lose the rows that are not deleted, which is worse. No fix was
tried. `RowDeletesTest.aDeletedRowLeavesAFileThatCannotBeCopiedExactly` is expected to fail.

**The catalog's own files** kept a value that was a bound, a partition or part of a statement, until the shared log and RocksDB reused the space. A fix needs both to be rewritten by
age, and the log's segments are also what a lagging replica catches up from. No fix was tried at first, for want of time.

**A second look** found no small and safe change for either, and built none.

- A file whose rows are all deleted could be dropped without a copy. That would pass the test, whose file has one row, and help no file with a row that stays. It would also trust a record count that
  only the copy checks, and a false one would lose rows. A real cure copies a file in its own schema, byte for byte in each value, which needs a second writer.
- Dropping the log's segments by age needs every group to have flushed and cut its log, idle ones too, and sends a replica that was down back to a whole copy. RocksDB would need a full compaction of each
  shard in each period, which is work that grows with the catalog. A mistake in the first loses commits, so it needs the simulation and the torture runs, and is no patch.

**The catalog's files were fixed later,** because whole small files are to be buffered there. [The design](../design/erasing-the-catalog.md) rewrites the log and the rows by age.
`ErasureIT#norOnTheCatalogsDisk` now passes, and `ErasedValuesTest` covers followers, restarts and directories that were set aside.

**A third look at the files that are left alone** asked whether they lose data or give a wrong answer. They do neither. The delete file is kept for as long as it applies to a live file, so no reader sees the row again,
which the test now checks after twelve days of maintenance. What fails is only that the row's bytes stay on the disk. The worker logs each such file with its reason and counts it in a metric, and the manual's
promise of erasure names the exception. No code of ours could cure all of these files, since we have no key for an encrypted one and no right copy of a damaged one. Their own engine can rewrite them.

**The second writer was built in the end.** `OwnSchemaCopy` runs in a reader's process, and copies a Parquet file's stored values under its own schema and notes. Erasure uses it for each file that an ordinary merge has rejected,
which by reading covers nanoseconds, INT96, unsigned integers, unknown columns, nulls in required columns and long rows. The entry gets no statistics, since the old bounds may quote a deleted value, so filters no longer skip that file. The copy was not timed.
`RowDeletesTest#aDeletedRowLeavesAFileThatCannotBeCopiedExactly` now passes. `ForeignFilesTest#erasesADeletedRowByACopyInTheFilesOwnSchema` has DuckDB compare five such files with their copies, none of them with INT96.
Avro and ORC would need readers for their delete files too, and [came later](avro-and-orc-rows-never-erased.md).

An independent tester (a model) found that the catalog refused such a copy if it had no field ids and one of its names had since been reused. That check now spares compaction's files: `ForeignFilesTest#alsoIfItHasNoFieldIdsAndOneOfItsNamesHasBeenReused`.
