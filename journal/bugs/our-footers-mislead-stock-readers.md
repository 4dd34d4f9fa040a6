# The footers of our own files misled Spark and DuckDB

**Found by** developers (models), who had listed both as faults of those programs.

**How it showed.** Spark's `id = '10000000-...'` found no row in a file that also had `f0000000-...`, whether SQL or a post of events had written it. A stock DuckDB could likewise trust the
[null counts that are too high](sql-null-struct-in-a-list.md) in SQL's files.

**Cause.** Parquet orders UUIDs as unsigned, and Iceberg's Java library tests a row group's bounds as signed. Our manifests already hid such bounds, but the footers did not.

**Fix.** `MisleadingStatistics` takes them out as a file is finished. A row group loses its bounds of a UUID only if they differ in a sign, and then they cover about half of all UUIDs or more, unless they are not of a standard variant.
Fields inside a list's structs lose their null counts. The catalog's statistics are taken first, so our own pruning of files is unchanged. Turning the writer's statistics off would have lost those too.

**Cost.** In a table with a UUID column, the Java writer holds its last row group in memory twice. SQL reads and rewrites the footer of such a file. Neither was timed.
Files of other writers and of earlier releases stay as they are until something rewrites them.

**What has no fix.** Spark's misses of `-0.0` and NaN come from the order in which its library compares a filter's constant with partitions and with the footers of its own files. A client that plans for itself sends us no filter.

**Tests.** `SparkIT#sparkFindsEachUuidInOurFiles` failed before, for both writers. `NamesAndNestedTypesIT#norFromADuckDbThatReadsTheFileByItself` covers the counts.

An independent tester (a model) then showed that erasure's copy in a file's own schema brought the bounds back. Such a copy now has no statistics if it has a UUID, which `ForeignFilesTest` checks.
