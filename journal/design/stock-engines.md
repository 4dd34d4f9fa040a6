# Proving it with stock engines

**Problem.** Our own tests of the Iceberg view use the same library version and the same assumptions as the server. Only
the released engines, and Iceberg's own compatibility kit, can show that a customer's job works.

## One process for each engine

The root pom manages Netty, Jackson, Guava and RocksDB, and Spark ships other versions of all four. Flink and Trino bring
their own too. An engine inside the test's JVM would have run on our versions, and so would not have been stock. So the
engines' poms do not descend from the root, and a test drives a separate process through a line protocol, or JDBC for
Trino. The test keeps the real client and the cluster harness, one contract suite serves all three, and the Flink job can
be ended with a real `kill -9`.

## Stopping Spark at the right moment

Three scenarios need something to happen after Spark has planned and before it commits. Sleeping would be a guess, and a
blocking UDF cannot be put inside `rewrite_data_files`. Instead the shell fills every core with a task that waits, so the
statement is planned and then queues, as it would on a busy cluster.

A scan that survives compaction and expiry proves nothing unless the collector would have deleted its files. So the test
treats a twin table alike, and waits until the twin's file is gone. That control failed at first, and showed that the test
was empty: it changed a table property through a load, which took a hold on the same files as Spark's.

The streaming tests were checked by turning off the stand-ins for expired markers. Spark then wrote its batch twice.
Flink sent its files again, which the server refused as already added.
In the same run tokens lasted 20 s, and every other test of Spark and
Trino passed, so both renew theirs.

## The kit's made-up files

The kit commits paths such as `/path/to/data-a.parquet`, which the server must refuse.

| option | verdict |
|---|---|
| A server mode that skips the check | No: the kit would then test a server that nobody runs |
| Exclude those tests | No: they include nearly every test of appends and transactions |
| A patched copy of the tests | No: it drifts from the kit |
| Rewrite the kit's three constants before each test | Misses the files that tests build themselves, and a location is not known until the table is created |
| Upload a real file when a test appends one, and change the path in place | Chosen |

Excluded tests are not skipped. They run, and must fail with the words that the manual quotes, so an exclusion cannot hide
another fault or outlive its cause.

## What the runs found

- An invalid view was refused with the wrong error type, and a view's `write.metadata.path` was silently ignored.
- The Java client stalled when called from a parallel stream, because its replies needed the pool that its callers filled.
- Seven kit tests want a create-or-replace to land over a later commit. [It now does.](snapshot-ids.md)
- Two of seven tests that we had listed as unable to run pass once they are switched on.
- With a native commit about every 0.6 s, on an overloaded machine, a Spark MERGE lost its compare-and-swap five times
  running and gave up. The manual now gives the retry settings, and the test uses them.
