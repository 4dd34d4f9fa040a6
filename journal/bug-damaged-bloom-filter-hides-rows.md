# A posted file's damaged bloom filter hides its rows (open)

**Found by** an independent tester (a model), on the [decoding of posted files](bug-damaged-posted-file.md).

**How it shows.** A file from DuckDB, with field ids and with its bloom filter zeroed, was accepted. `WHERE id = 1050` counted none of its 100 matching rows,
while ranges counted them, and `check` passed. The undamaged file gave the right count.

**Cause.** `FooterAudit` holds the rows against bounds and null counts only. A file with bloom filters is kept byte for byte, and DuckDB skips row groups by them.

**Fix.** Rewriting every file that has a filter was tried, and undone: DuckDB writes them by default, and the manual promises that such a file is stored as it is
(`PostedFilesIT#aFileWithIdsInOnePartitionIsStoredAsItIsWithItsBounds` failed). Next to try: have the audit probe the filter for each value.

**Test.** `PostedFilesIT#aDamagedBloomFilterHidesNoRows` is expected to fail.
