# Erasure

After a `DELETE`, a person's values must leave every file, statistic, cache and result in a stated time. The test makes the
marker its column's largest value, so that Parquet's footers hold it uncompressed, and searches the node's raw disk. It first
checks that the search finds it everywhere. Four places would have kept it for ever.

**The table's bounds** only widened. They are now worked out again in the background after rows leave.

**The store's packs** were rewritten only when half garbage. Zeroing a deleted object in place would be prompt, but races with
readers, which would take it for damage, and a crash between the delete and the zeroing needs its own queue. Instead a pack with
any garbage is rewritten once it is a day old. Its number is its time, so this needs no state, and a byte moves at most once a day.

**Delete files** on a full data file stayed until 30% of it was deleted.

| rewrite when | problem |
|---|---|
| the partition goes quiet | hourly batches of equality deletes would rewrite whole partitions hourly |
| the delete file is old | merging delete files makes them young again, so a steady stream never qualifies |
| **the data file is old, and any delete applies** | an equality delete rewrites every old file that it may match, once a week |

**The head's manifests** list the files that it removed, with their bounds, and a quiet table's head never expires. We had not
listed this one; reading the renderer found it. Those entries now have no statistics, unless the snapshot kept the same rows. An
engine that checks for conflicts by filter may therefore see one that bounds would have ruled out.

The catalog's log and RocksDB also kept old bytes, such as bounds and statements. [They are now erased too](erasing-the-catalog.md).
