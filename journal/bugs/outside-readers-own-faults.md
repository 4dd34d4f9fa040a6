# Where outside readers differ from ours by their own fault

We knew of these from [pruning](../design/pruning.md), [deletes](../design/deletes.md) and [random tables](../design/random-tables.md). We looked at each again for something that our files or metadata could prevent, and found it only for
[files with some ids](ids-on-only-some-columns.md). `IcebergFaultsTest` shows the first three below with Iceberg's library alone, and fails when an upgrade fixes one.

| difference | why it is not ours to fix |
|---|---|
| A Java engine's equality delete misses a row at `00:00:00.999999` before 1970. | It files the delete under the day before, against the specification, and every reader then agrees that it does not apply. If we filed our row there too, readers that compute the day rightly would skip it. Refusing the delete would stop a job whose own rows are in that same wrong partition. |
| Java's reader skips files for `v >= -2147483647` under `truncate[100]`. | Its projection of the constant wraps around, and then rules out even the partition 0. Planning through `T/plan` avoids it. |
| Java's reader keeps a row with a null struct under an equality delete of its null field. | Its set of keys tells a null struct from a struct of nulls. Both files are their writers' own. Compaction applies the delete, which ends the difference. |
| PyIceberg differs in the cases that the random test leaves out. | `test_pyiceberg_faults.py` shows its faults with no server. |
| PyIceberg cannot widen a required field under a null element, in files from our SQL. | DuckDB stores every field as optional, which is valid, and PyIceberg fails aloud. Only a second Parquet writer for SQL would avoid it, and we did not build one. |

The known issues now list each of these that gives a wrong answer, with its way round.
