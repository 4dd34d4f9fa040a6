# Changing a table's partitioning in SQL locked Spark out

**Found by** two independent testers (models), on SQL and on engines.

**How it showed.** After `SET PARTITIONED BY (month(x))` on a table partitioned by `day(x)`, Spark failed every read with
"Conflicting partition fields".

**Cause.** SQL built the new spec from nothing, so its fields were numbered from 1000 again, and the catalog did not compare
them with the table's other specs.

**Fix.** SQL gives a field that the table has had its old id, and any other the next one. It adds the id to a name that
another field has had, as `bucket(4, id)` and `bucket(8, id)` would share one. The catalog refuses, from anyone, a commit
that gives an id a further meaning. It lets a clash that exists already stand, or such a table could not be changed at all.

Such tables are not mended in place. Their manifests carry the clashing id in their Avro schemas and cannot change, so a
renumbered spec would make engines read partition values as null, which is worse than an error. Our SQL still reads them, and
the changelog's cure is a copy and a swap. We tried it on a table that 0.2.0 had given three meanings of one id. After the upgrade stock Spark
still refused the table, and after the cure it read every row.

**Cost.** None that was measured.

**Test.** `SqlDialectIT#aPartitionFieldsIdAndNameMeanOneThingInAllSpecs` and
`EvolutionTest#aPartitionFieldsIdCannotGetASecondMeaning`.
