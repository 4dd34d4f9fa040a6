# Stock readers misjudged NaN rows in a posted file that was kept

**Found by** random tables, at seed 930273: PyIceberg's `is_nan` lacked a row. A developer (a model) then tried each of our own writers.

**How it showed.** A pyarrow file of 1.5 and NaN was posted and kept. PyIceberg found no row for `is_nan` or `!= 1.5`. DuckDB 1.5.1, reading the stored file
with its defaults, was wrong for `> 3`, `< 3`, `= 1.5`, `!= 1.5` and `= 'NaN'`, and for some of them also if the other values differed. Our own SQL was right, since it sets `can_have_nan`.

**Cause.** Parquet lets a row group's bounds leave NaNs out, and Arrow writes them so. Arrow and DuckDB then judge every row by those bounds. An
[earlier fix](bounds-that-hide-nans.md) covered the bounds in manifests, but not those inside the file.

Files that we write were never affected. Parquet's Java library, which ingest, compaction, rewrites and the Java client use, makes a NaN the upper bound, and readers take that for
none. DuckDB writes no bounds for such a row group. Files from ingest and SQL were read back with PyIceberg and DuckDB. Spark was not run.

**Fix.** The audit of a posted file takes an upper bound that leaves a NaN out for untrue, so the file is rewritten (`Tally.isWithin`). With `trust-footer`, a
file that bounds a float is decoded all the same, unless Java wrote it.

**What remains.** The seed's row was in a file that PyIceberg wrote to the store itself, and no node rewrites such a file before compaction does. That
is Arrow's fault alone, and shows with no server. The model now leaves a row undecided only for a check for NaN, in a file by PyIceberg whose column has one other value and no null.
Files that were kept earlier are not examined again.

**Cost.** A pyarrow file with a NaN beside a number is rewritten. One with any bounded float loses the fast way of `trust-footer`, and so has the limits of a decoded
file, unless it is written without statistics for those columns. Neither was timed.

**Tests.** `test_nans.py`, whose cases for posted files failed before, and `test_pyiceberg_faults.py#test_misses_a_nan_in_its_own_file_whose_other_values_are_equal`.
