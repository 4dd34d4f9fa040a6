# The command ingest could not be resumed rightly with a dedupe key

**Found by** an independent tester (a model).

**How it showed.** Its advice for `--skip` was too low by the dropped duplicates, so following it landed 5,200 rows for 5,000 events. A file of only duplicates failed with "there are no events".

**Cause.** Its progress added up only the rows that landed and those that were rejected.

**Fix.** It adds the duplicates, and uses that one count for all that it prints and decides.

**Test.** `IngestCommandIT#droppedDuplicatesCountAsProgressAndParquetIsNotCheckedForThem`.
