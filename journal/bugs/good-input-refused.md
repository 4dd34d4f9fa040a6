# Good files got a final refusal

**Found by** an independent tester (a model), on the clients, for Parquet's pages. The rest was known already.

| how it showed | cause | fix |
|---|---|---|
| DuckDB's default file of 120,000 long texts got 400 | its pages are up to 100 MB, and a reader process has about 150 MB | a reading that ends its process is repeated in one with a third of the node's heap, one at a time. Rows that were already taken are passed over. Compaction gains the same |
| a killed reader process gave 400 | any death was blamed on the file | the same second try, and 429 if a signal ends that too |
| a CSV of 20 MiB got 413 under a limit of 32 | the gateway charged each comma as a node of a JSON tree, which events never become | events are charged by their size alone, as files are |
| the same, further on | all its rows had to fit in 256 MiB, and those of the pass that guesses types were counted on top | rows are held in lots of 192 MiB. A post of several is checked whole, and then read again and written lot by lot |
| `-o partition-by=none` was demanded and then refused | only `--partition-by` existed | both do |
| a numeric `timestamp` with `epoch-unit` did not partition a new table | only fields that read as times were candidates | such a field is one, if there is no other |
| LZ4 and a map without values gave a class name or a stack trace | no check | each is refused by name |

We took the limit on rows for the whole cause of the 413, and fixed that first. Running the original case again showed that the gateway refused it
before any row was made.

Raising every reader's heap was rejected, because a few hostile files could then take several times the node's memory.

**Cost.** A file that no reader survives starts two processes. A post of several lots is parsed once more, and makes a file for each lot and partition.
The CSV of 20 MiB, with 10 million cells and `create=true`, took 36 s in one run on a loaded machine with heaps of 1 GB. It is parsed five times on that
path, and the first reproduction of the bug, which waits 15 s, gave up on it.

**Tests.** `PostedFilesIT#duckDbsLargestPagesAreRead`, `TextTest#aPostWhoseRowsDoNotFitInMemoryTogetherLandsWhole`,
`IngestCommandIT#aPostUnderTheSizeLimitMayHaveAnyNumberOfCells`, `IngestCommandIT#partitionByIsAnOptionLikeTheOthers` and `NewColumnsTest#aNewTableIsPartitionedByTheDayOfItsEvents`. The last row has `IngestCommandIT#theFormerLz4IsRefusedByName` and `#aMapWithoutValuesIsRefusedByName`.

On an idle machine that post still had no answer within the 15 s that the tester's script waits.
