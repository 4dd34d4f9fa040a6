# A posted file with damaged levels stopped its table's readers

**Found by** an independent tester (a model), who posted 2,000 small files with one byte changed. About 40 were kept that pyarrow or DuckDB could not read.

**How it showed.** The post got 200, and every later query of that column failed.

**Cause.** We took a file for sound if Java's decoder read it. That decoder accepts a level above the maximum, reads zeros past the end of a run, and does not count a list's rows.
`PageFit` saw the first two, but [on purpose](flipped-required-bit.md) left a page that fitted no levels to the decoder, since it could not tell damage from an untidy writer.

**Fix.** It can tell them apart: an untidy page has bytes left over, and a damaged one lacks bytes or has an impossible level. The second kind is now refused. Each column's rows are also counted against its row group's.
That left one of the 2,000, in which a dictionary's last entry ran past its page, so dictionaries are checked too.
Levels in Parquet's deprecated packing are still left to the decoder.

**Test.** `test_damaged_footers.py#test_damaged_levels_are_refused` has the tester's three cases, which its script showed to be kept before the fix.
After it, none of the 2,000 is kept unreadable. To look for false alarms we posted 120 random sound files from fastparquet, Polars and both of DuckDB's Parquet versions, and all were accepted.
