# The command ingest dropped rows of Parquet by their ids

**Found by** an independent tester (a model).

**How it showed.** A bad row was deleted and its correction loaded from Parquet. The command succeeded with `duplicates: 1`, though the manual says that Parquet is not checked.

**Cause.** The command sends the rows of a Parquet file as events.

**Fix.** It sends them with the option `dedupe=false`.

**Cost.** Until an upgrade to level 7 is finalized, loading Parquet into a table with a key is refused.

**Test.** `IngestCommandIT#droppedDuplicatesCountAsProgressAndParquetIsNotCheckedForThem` and `DuplicatesTest#aPostThatPassesOverTheKeyNeitherChecksIdsNorAddsAny`.
