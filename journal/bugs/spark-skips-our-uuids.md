# Spark's range filter on a UUID missed the rows of our files

**Found by** an independent tester (a model).

**How it showed.** `user_id < '80000000-...'` counted 2,600 rows, and none after a merge by columns. Files from SQL's `INSERT` had the fault too, also with no repeated value.

**Cause.** Iceberg's Java reader compares UUIDs as signed when it skips a row group, by its dictionary or by its bounds. [The earlier fix](our-footers-mislead-stock-readers.md) kept bounds that share a sign, which is right for an equality and wrong for a range whose constant has the other sign.

**Fix.** No footer of ours has bounds for a UUID. Its list of encodings says that some pages may be plain, so that the reader leaves the dictionary alone. The tester proposed to write no dictionary, but DuckDB can only turn all of a file's off.
A posted file whose UUIDs have bounds or a dictionary is now rewritten, as one whose bounds hide a NaN is.

**Cost.** SQL no longer skips row groups by ordered UUIDs. Nor does it skip the files that SQL or the Java client wrote, until compaction has measured them, since their footers prove no bounds. Those commits read the footer, as they did for random UUIDs. None of this was timed.

**What has no fix.** A file that Spark writes has the fault itself, and must be readable unchanged from the moment of its commit. Refusing it would refuse every UUID that Spark writes. The same holds for its miss of -0.0, which comes from its own partitions, and of NaN in a file whose footer's bounds leave it out.
To our surprise it now finds the NaN in its own new files, since a commit no longer keeps [statistics that the footer does not prove](../design/proved-bounds.md).

**Tests.** `MergedUuidsTest`, `SparkIT#andByARangeAmongUuidsThatRepeatAndShareASign` and `PostedFooterTest#andUuidsThatSparkWouldSkipByTheirBoundsOrTheirDictionary`.
