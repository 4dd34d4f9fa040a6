# Spark's rewrites lost rows when the server planned their scans

**Found by** an independent tester (a model), on the clients and connectors.

**How it showed.** With `scan-planning-mode=server`, Spark's `DELETE FROM t WHERE id = 5` left 122,879 of 299,999 rows, with no error. A copy-on-write `UPDATE` or `MERGE`
did the same, and so did `rewrite_data_files` with a `where`. It took a file of several row groups.

**Cause.** A job that replaces files scans with `ignoreResiduals()`, so that it reads them whole. In Iceberg 1.12, `RESTTableScan` neither sends that nor honours it.
Our plan gave each task the request's filter, as the specification intends. The reader skipped the row groups that it ruled out, and the commit replaced the file with the rest.

**What does not work.** No reply is right for every reader, and the request of a rewrite looks like that of a read.

| the task's `residual-filter` | Spark's rewrites | Java's generic reader | PyIceberg's `count()` |
|---|---|---|---|
| the filter | lose rows | right | right |
| `true` | keep them | returns rows that do not match | too high |
| absent | get a null residual, which a partitioned table cannot evaluate | returns rows that do not match | too high |

The specification says that a client must then use its own filter, and neither library does. The middle column and the last row's first cell are from Iceberg's source, and were not run.

**Fix.** A table's `config` overrides the client's setting. For a credential that may write, it now has `scan-planning-mode=client`, so the library logs a warning and reads the manifests.
A credential of the role `read` can commit nothing, and still gets plans. A Java writer that asks for a plan all the same, as with a table that it loaded before the upgrade, gets 400.
It is known by its `X-Client-Version`. PyIceberg 0.11 ignores the setting and still gets plans; its rewrites do not use the residual.

**Cost.** Java writers no longer have their scans planned by the server. That was not measured.

**Tests.** `SparkIT#aWriterThatAsksForPlansKeepsTheOtherRowGroupsOfAFile` failed for all four statements without the fix. `PlanningModeIT` shows who gets plans.
