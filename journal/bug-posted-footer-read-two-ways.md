# A posted file's damaged footer lands, and SQL reads it differently or not at all

**Found by** an independent tester (a model), on the fixes.

**How it showed.** Files with one flipped bit were posted to `T/files`, without `trust-footer`, and got 200.

- With a column's logical unit changed from microseconds to nanoseconds, SQL gave 1970 for a time in 2001. Neither `ts < '2000-01-01'` nor `ts >= '2000-01-01'` found the row.
- With an unknown encoding in a chunk's list, an unknown repetition of the schema's root, or a root name that is not UTF-8, `SELECT count(*)` and `DELETE` on the table failed.
- A damaged converted type of a date or a decimal, or a damaged page header, also landed and failed the statements that read it.

No flipped bit in a bloom filter, an index or a statistic hid a row, among some 2,600 files that landed.

**Cause.** The audit decodes the file with Parquet's Java library, and the file is then kept byte for byte for DuckDB to read. Java forgives an unknown enum and bad UTF-8, and
DuckDB does not. Where the converted and the logical type disagree, the audit took the converted one and DuckDB the logical one. This was read from the symptoms, and not traced in either library.

**Fix.** None yet. A footer could be refused or rewritten if its two types disagree, or if it does not encode back to its own bytes.

**Test.** `DamagedFootersIT`, which is expected to fail.
