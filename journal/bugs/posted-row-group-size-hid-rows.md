# A posted file's wrong row group size hid rows from Spark, whose delete then lost them

**Found by** an independent tester (a model), on the clients.

**How it showed.** A file of 400 rows, with one flipped bit in its second row group's `total_compressed_size`, was kept. SQL read 400 rows, and Spark 200. Spark's `DELETE` of one row left 199.

The same tester flipped other bits that landed. A column that became `REQUIRED` gave other values, a wrong length of a histogram of levels failed PyIceberg, and a wrong entry in `encoding_stats` failed Spark.

**Cause.** A footer says some things twice, and our decoder reads only one of them. Parquet's Java reader gives a row group to the split that holds its middle, by that size. This middle lay past the file's end.

**Fix.** `FooterHints` compares them. A file is rewritten unless each row group's size and offset are those of its columns and end within the file, and each column's listed encodings are those of its pages.
It is refused if a histogram has other levels than the schema, since the schema may be the wrong one, and a rewrite would then store wrong values.

**Cost.** A small set for each column chunk, which was not timed. Files that were kept earlier are not examined again.

**What is still open.** In a file without histograms, nothing contradicts a flipped repetition, so it can still land with other values. `test_damaged_footers.py` shows that as an expected failure.
A fix would check that each page's bytes are used up. We did not try it, since compaction shares the decoder and some writers pad their pages.

**Tests.** `PostedFooterTest#aRowGroupThatASplitCouldMissNeedsARewrite`, `#soDoesAColumnWhoseListedEncodingsAreNotThoseOfItsPages` and `#aColumnThatCountsOtherLevelsThanItsSchemaHasIsRefused` failed before the fix.
We ran the tester's cases again with Spark and PyIceberg. None of 104 sound files was refused, which pyarrow and DuckDB wrote with nested columns and various settings.
