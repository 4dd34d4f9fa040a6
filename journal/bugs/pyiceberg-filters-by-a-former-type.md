# PyIceberg filters a widened column's older files by the former type

**Found by** an independent tester (a model), first [in posted files](posted-narrow-types-were-kept.md).

**How it showed.** After an `int` became a `long`, `x < 5000000000` also gave the NULL rows of older files. After a `float` became a `double`, `f > 0.1` missed a row, and a longer decimal failed the scan.

**Cause.** PyIceberg 0.11 and 0.12 bind a filter to each file's own Parquet schema. Nothing in a table's metadata reaches that step, so only other files can help.

| option | verdict |
|---|---|
| Refuse PyIceberg's loads while such files exist | It would stop every read, though few filters go wrong. |
| Move compaction's mark back, so that it visits every partition again | That mark passes a partition's old files once it has a newer change, and a partial rewrite is one. |
| Keep the progress in the worker's memory, as refiling does | Each other worker would read every footer again. |
| **Keep the range of snapshots that is left in the table's head** | Chosen. The others were judged by reading, and not built. |

**Fix.** A commit that widens a column says so, and the shard then notes the range and plans a turn. `Retyping` reads the footer of each live file in the range, since bounds do not show a decimal's precision, and rewrites the narrow ones.
The turn comes 30 seconds later. PyIceberg 0.11 does not retry a commit, so an immediate rewrite would fail the usual script that widens a column and then appends.

**Cost.** Widening a column that every file has now rewrites the table once.

**What is left.** The fault still shows until the rewrite is done, and in earlier snapshots. It also shows in narrow files that are committed after the widening, and in tables that an earlier release widened, until ordinary merges replace those files.

**Tests.** `RetypingTest` covers the rewrite. In one run on three nodes, PyIceberg's filters on a former `int` and `float` were wrong just after the widening, and right 32 seconds later. `test_pyiceberg_faults.py` shows PyIceberg's own fault in its three tests of an `older_file`.

**Files that a restore brings back** were not rewritten, since only a widening planned that work. Now a restore plans it too, in a table that has had a change of type. It costs a read of each revived file's footer.
`RetypingTest#soIsOneThatARestoreBringsBackEvenDuringATurn` failed before.
