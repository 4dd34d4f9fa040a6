# PyIceberg's delete by an inequality drops a whole file that has a null

This bug is open.

**Found by** an independent tester (a model), on the engines.

**How it showed.** A file had `keep`, `drop` and NULL in `s`. After PyIceberg 0.11.1 ran `delete("s != 'keep'")`, or the same with `not in`, the table was empty.

**Cause.** For those two tests, PyIceberg's `_StrictMetricsEvaluator` says that every row of a file matches if the column has any null or NaN. It then drops the file unread.
It does the same with no server. Its makers corrected this in their pull request 3521, which is in the first candidate for 0.12. We read that change, but did not run it.

**Why the server does not stop it.** The commit does not carry its condition. On one file, the wrong delete and a rightful one of every row have the same summary, and mark the same entry as deleted.

| remedy | why it fails |
|---|---|
| Refuse or repair the wrong commit | Any rule that stops it also stops the rightful one. |
| Refuse both | The server does not know the column, so this would refuse to drop any file with a null in any column. That is most deletes of old data, and most overwrites. |
| Read the condition from a scan | PyIceberg drops files before it plans a scan, and plans none if no file needs a rewrite. |
| A table property | None changes the decision. `write.delete.mode` only gives a warning. |
| Hide the bounds | The evaluator answers before it looks at them. We ran it so, and it still dropped the file. |
| Hide the null count | PyIceberg, like Java, then takes the column to have no nulls. We ran it so, and `s < 'z'` dropped the file with its null row. |
| Hide both, and the NaN count | The evaluator then keeps the file, as we saw without the bounds and the null count. But all engines read the same manifests, so none could prune by a column in a file where it has a null, or answer `count(s)` from them. |

**What is left to try.** The last remedy would spare the other engines if PyIceberg before 0.12 had manifests of its own. That takes a second rendering of every snapshot, and commits that build on either one. We did not build it.

**Workaround.** `and s is not null` keeps the rows, as does `and s is not nan` for a NaN. `docs/engines.md` says so.

**Tests.** `test_pyiceberg_deletes.py#test_a_delete_by_inequality_keeps_the_equal_rows` is expected to fail against real nodes, and the test after it shows the workaround for nulls.
`test_pyiceberg_faults.py#test_drops_a_file_with_a_null_for_an_inequality_by_the_same_commit_as_for_every_row` shows the fault with no server, and compares the commits.
