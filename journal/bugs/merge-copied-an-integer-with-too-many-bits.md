# A merge copied an integer that had more bits than its column

**Found by** an earlier round, which listed it as a known issue. We did not repeat it with pyarrow.

**How it showed.** Damage had put a `uint16` out of its range. pyarrow read another value after the merge than before.

**Cause.** Parquet stores such a value in 32 bits, and readers cut it to 16. The merged file's column is a plain `int`, so nothing cut it any more.

**Fix.** `RowReader` refuses a value of 8 or 16 bits that is out of range, as it does other damage. The merge by columns leaves such columns to the merge by rows.

**Cost.** The first merge of uploads that have such a column goes by rows, which is slower. It was not timed.

**Tests.** `RowReaderTest#refusesAValueThatHasMoreBitsThanItsColumn`, and a case of `ColumnMergeTest#declinesWhatACopyOfBytesWouldChange`.
