# After a key was widened, a running Spark showed deleted rows

**Found by** an independent tester (a model), on the clients and connectors.

**How it showed.** Spark read a table with an equality delete on an `int`. After `ALTER k TYPE BIGINT`, the same Spark showed the deleted row, and SQL did not.

**Cause.** Spark's executor cache keeps a delete file's keys in the type in which it first read them, and they then equal no key. The cache's key is the file's path.

**First remedy.** The manual turned the cache off, which left the bug in a Spark with default settings.

**Fix.** Spark caches a file only if its `record_count` times the key's width is under 64 MB. In a table that has had a type changed, [guarded manifests](../design/spark-guards.md) and plans add a billion to that count,
for each equality delete whose key has a `long` or a `double`. The price is a false count in the `delete_files` table, and that each task reads such a file anew, which we did not time.

| weighed and not built | why not |
|---|---|
| Show the file under a new path after each widening | A snapshot from before the widening is read with the new type while it is the head, and with the old type by time travel. Both use one manifest list, so they would still share a path. |
| Refuse the widening while equality deletes use the column | A table that Flink upserts into nearly always has some, so it could never be widened. |

**Test.** `SparkNullsContract#anEqualityDeleteOutlastsTheWideningOfItsKey` runs as a writer, as a reader and with the server's plans, at the head and by time travel.
