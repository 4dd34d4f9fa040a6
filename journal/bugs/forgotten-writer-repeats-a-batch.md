# A streaming job that the table had forgotten wrote a batch twice

**Found by** a review of the manual (by a model), which named the limits.

**How it showed.** A job died between its commit and its checkpoint. Before it came back, its snapshot expired, and either 90 days passed or 100 other jobs wrote to the table. It then wrote the batch again.

**Cause.** Every load lists the remembered writers, so the shard kept only that many, for that long.

**Fix.** The limit of age is gone. A marker that 100 others push off the list moves to a row of its own, which no load shows. For each commit of a Spark stream, `RepeatedBatches` looks that row up and applies
Spark's own rule: a batch whose number is not above the remembered one lands with no files. A restore does not visit these rows. It leaves one row, from which the lookup works out whether the marker still counts.

The rule would be wrong for Flink, which can begin again at 1 under the same job id. By reading, Flink and Kafka Connect send their old files again, and the catalog refuses a file that it has had.

**Cost.** Each Spark batch takes one more read, and each displaced writer leaves a row until its table is dropped. Writers that an earlier release forgot stay forgotten.

**Tests.** `ShownHistoryTest#aWriterIsRememberedHoweverLongItRests` and `#oneThatAHundredOthersHaveDisplacedStillWritesNoBatchTwice` failed before. They use Iceberg's library with Spark's summaries, and not Spark.
