# With a plan from the server, Spark counted the rows of other partitions

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** A table was partitioned by `p`, with the rows 1, 2 and 3, and `p` was widened. With `scan-planning-mode=server`, Spark's `count(*) WHERE p = 1` gave 3 until the next commit.
The same happened after a name had passed to the partition column. Under `days(ts)` with no statistics for `ts`, `ts >= midnight` counted the null rows, and from Avro files it returned them.

**Cause.** Spark does not test rows against a condition that selects whole partitions, and answers `count(*)` from the plan's record counts. Our plans only promised to keep every file
that might match. They ignored a column whose type or name had changed since the snapshot, and kept partitions in which some writer might have misfiled a row.

**Fix.** For Iceberg's Java library, `WholePartitions` finds the conditions that Spark leaves to the plan, by the library's own test, and drops the files that the library's own projection
rules out. Other conditions and other clients keep the allowances. A widened `int` or `decimal` now prunes in every plan. A Java plan gets 400 if a name in its filter may mean a partition column but
could also mean another column, or the same column as a `float`, since the request does not tell which.

**Cost.** Those plans are refused at the head until the next commit, and for good on the older snapshots. So are the later pages of a plan whose partition column is renamed meanwhile, and a Java plan that compares a partition column with an infinite float, which the library cannot bind from JSON.
For such a condition, Java now misses a misfiled row as it does when it reads the manifests, such as an infinite time that release 0.1.0 filed with the nulls. A plan's token has two more fields. Nothing was timed.

**Test.** `PlanningModeIT#aPlanForJavaHoldsOnlyThePartitionsThatItsFilterSelects`, which failed before. The tester's script was run again with Spark, and with partitions of eight more types. Every answer was that of a client that reads the manifests, apart from those refusals.
