# A large DELETE took a row that was in the wrong partition

**Found by** an independent tester (a model), after a review had predicted it.

**How it showed.** A commit put a row of day 9 in the partition of day 1, and got 200. `DELETE ... WHERE day < 5` over 21,000 files with long partition values then removed it.

**Cause.** Nothing compared a file's rows with its partition, and a delete of that size goes by partitions alone.

**Fix.** A commit refuses such a file. A removal by partitions first proves that each file's rows are in its partition, and otherwise gets 400 with the file and the row. See [the design](../design/proved-bounds.md), which has the costs.

**Tests.** `StatedFilesTest#aCommitRefusesARowInTheWrongPartition` and those after it, each for Parquet with and without statistics, Avro and ORC.
