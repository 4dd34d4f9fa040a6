# After a key was widened, a running Spark showed deleted rows

**Found by** an independent tester (a model), on the clients and connectors.

**How it showed.** Spark read a table with an equality delete on an `int`. After `ALTER k TYPE BIGINT`, the same Spark showed the deleted row, and SQL did not.

**Cause.** Spark's executor cache keeps a delete file's keys in the type in which it first read them, and they then equal no key. We know this from the controls, and did not read Iceberg's code:
the rows are right without the earlier read, and with the cache off.

**Remedy.** The manual's settings for Spark now have `spark.sql.iceberg.executor-cache.enabled=false`. The stale keys are in Spark's memory, and we know of no way for a catalog to set this for a session.
So the bug stays open for a Spark that lacks the line. We did not try to show the delete file under a new path after each widening.

**Cost.** Each task reads its delete files anew, which we did not time.

**Tests.** `SparkIT#anEqualityDeleteOutlastsTheWideningOfItsKey` is expected to fail. `#withTheManualsSettingItDoes` covers the setting.
