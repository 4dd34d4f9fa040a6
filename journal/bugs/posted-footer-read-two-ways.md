# A posted file's damaged footer lands, and SQL reads it differently or not at all

**Found by** an independent tester (a model), on the fixes.

**How it showed.** Files with one flipped bit were posted to `T/files`, without `trust-footer`, and got 200.

- With a column's logical unit changed from microseconds to nanoseconds, SQL gave 1970 for a time in 2001. Neither `ts < '2000-01-01'` nor `ts >= '2000-01-01'` found the row.
- With an unknown encoding in a chunk's list, an unknown repetition of the schema's root, or a root name that is not UTF-8, `SELECT count(*)` and `DELETE` on the table failed.
- A damaged converted type of a date or a decimal, or a damaged page header, also landed and failed the statements that read it.

No flipped bit in a bloom filter, an index or a statistic hid a row, among some 2,600 files that landed.

**Cause.** The audit decodes the file with Parquet's Java library, and the file is then kept byte for byte for DuckDB to read. Java forgives an unknown enum and bad UTF-8, and
DuckDB does not. Where the converted and the logical type disagree, the audit took the converted one and DuckDB the logical one. This was read from the symptoms, and not traced in either library.

**Fix.** A file is refused if a column's logical and converted types disagree, since nothing tells which is right (`Annotations`). It is rewritten unless its footer and
every page's header encode back to their own bytes, and its pages' unpacked sizes add up to the footer's. That covers unknown enums, unknown fields and bad UTF-8 without a list of them.

**Cost.** Each footer and header is encoded once more, which was not measured. A sound file with fields newer than Parquet's Java library is rewritten. Files that were kept earlier are not examined again.

**Test.** Both tests of `DamagedFootersIT`, which failed before.

**A later sweep** posted every flip of one bit in three small files from pyarrow, each with one optional `long` column. Of 7,560, 4,586 were kept, and pyarrow and DuckDB read all but one of those alike.
That one had a negative count of rows in a page's header, which is now refused (`test_damaged_footers.py#test_so_is_a_page_with_a_negative_count_of_rows`). Nested columns and the deprecated packing of levels were not swept.
