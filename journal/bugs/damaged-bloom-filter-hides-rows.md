# A posted file's damaged bloom filter hid its rows

**Found by** an independent tester (a model), on the [decoding of posted files](damaged-posted-file.md).

**How it showed.** A file from DuckDB, with field ids and with its bloom filter zeroed, was accepted. `WHERE id = 1050` counted none of its 100 matching rows,
while ranges counted them, and `check` passed. The undamaged file gave the right count.

**Cause.** `FooterAudit` held the rows only against the bounds and counts that the catalog would keep. But a file is kept byte for byte, and readers skip by much else in it.
The audit also passed crossed, one-sided and older bounds, those of lists and maps, statistics in page headers, page indexes, and the claim that every value is in the dictionary.

**A fix that failed.** Rewriting every file that has a filter was tried, and undone: DuckDB writes them by default, and the manual promises that such a file is stored as it is.

**Fix.** While the file is decoded anyway, `ChunkAudit` follows each column through its pages. It probes the filter with every value, and compares each stated statistic with the true one,
in Parquet's own encoding. A file that fails is rewritten. Writers disagree on whether an empty list counts as a null, so either count passes.

Sound files of 18 columns from pyarrow, in eight settings, were still kept, and so were DuckDB's of 23 shapes. One shape from DuckDB was not, and its count proved to be
[really wrong](sql-null-struct-in-a-list.md).

**Cost.** A hash for each value of a column with a filter, and comparisons for values in lists, which were not measured. Indexes count towards a post's memory.
A column that the table has dropped is not decoded, and so not audited. Nor is a file sent with `trust-footer=true`.

**Tests.** `PostedFilesIT#aDamagedBloomFilterHidesNoRows`, and `FooterAuditTest`, whose 22 faults all passed the former audit. Only the filter was shown to hide rows from a reader.
