# An engine's DELETE removed NaN rows that it did not match

**Found by** an independent tester (a model), on clients and connectors. That `>` pruned such files was known already, and had been accepted.

**How it showed.** A file of 1, NaN and 2 was posted with field ids. `DELETE WHERE score < 5` in Spark or PyIceberg then removed all three rows,
and Spark's `max` gave 2. `T/plan` and `T/files` left the file out for `score > 5`, which Spark matches with a NaN.

**Cause.** Parquet's bounds leave NaNs out, and a footer does not count them. We left the count unknown, and believed that readers then assume
some. Iceberg's evaluator for "every row matches" assumes none, so the engine dropped the file without opening it.

**Fix.** Engines are shown no bounds for a float whose NaNs are not counted, in manifests and in plans. That covers every writer, and files that
are already stored. Lists that earlier releases rendered would have been built on for ever, so their notes now have another name, and each table is
rendered anew. Our own pruning keeps such a file for `>` and `>=`. A posted file that is decoded gets its NaNs counted.

Showing only the lower bound would suit Spark, to which NaN is the greatest. It was rejected because PyIceberg would then delete the NaNs
for `score > 0`, which it does not match.

**Cost.** Engines cannot prune by a float column in files from SQL or PyIceberg, or in posted files that were kept on their checksums, until
compaction rewrites them. DuckDB omits the bounds of a row group with a NaN, so SQL's files could claim a count of 0; that is not relied on. The first
load of each table after the upgrade renders all its manifests. Neither was timed. In `test_pyiceberg_bounds.py`, a filter on an unpartitioned float now plans all three
files, where it planned one.

**Tests.** `UncountedNansTest`, `FilterTest#keepsAFileWhoseStatisticsAreFaulty`, and `PostedFilesIT#aFileWithoutChecksumsIsDecodedBeforeItIsBelieved`.
