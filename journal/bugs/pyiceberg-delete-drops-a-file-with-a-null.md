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

**The fix that was built, and undone.** The last remedy, for PyIceberg alone (`24349621`). A PyIceberg that might write got in-memory copies of the lists and manifests, without the statistics of a column
that has a null or NaN in the file. A transaction that wrote such a file and then dropped it unread got 400. The `!=` deletes came out right, and 423 commits under kills matched a tester's model.

An independent tester (a model), on the fixes, then found that it lost rows which 0.2.0 keeps:

- The hidden bounds had been shielding files from a second fault, below. `delete("s < '2020' or (s is null and b < 2020)")` matched nothing, yet removed the null rows. So did a `dynamic_partition_overwrite` with a null partition, in a file older than the spec.
- `delete("s is null or b = 2")` left rows that matched, and a scan of a widened decimal failed on a file that used to be pruned.
- The guard on transactions missed NaNs, and columns past the hundredth.

Any bound that lets PyIceberg skip a file also lets it drop that file unread for the opposite condition, so no choice of statistics avoids both faults. The `!=` loss is the commoner one.
But it has a workaround and its makers' fix, while the new losses would have struck programs that are right today, in every version of PyIceberg. So the copies were removed.

**The second fault.** When it rewrites a file, PyIceberg keeps a row whose condition is unknown only if the condition does not test that column for null. So `s = 'a' or (s is null and id = 7)` deletes every row with a null in `s`.
The fixer (a model) found this by reading `_expression_to_complementary_pyarrow`. The commit is an ordinary rewrite with no condition, so the server has nothing to judge.
`test_a_condition_that_also_tests_for_null_keeps_a_null_that_it_does_not_match` is expected to fail, and `test_bounds_spare_a_file_that_such_a_condition_cannot_match` guards what the copies broke. The latter was written from the tester's case, and not run against the copies.

**Workaround.** `and s is not null` keeps the rows, as does `and s is not nan` for a NaN. `docs/guides/engines.md` says so.

**Tests.** `test_pyiceberg_deletes.py#test_a_delete_by_inequality_keeps_the_equal_rows` is expected to fail against real nodes, and the test after it shows the workaround for nulls.
`test_pyiceberg_faults.py#test_drops_a_file_with_a_null_for_an_inequality_by_the_same_commit_as_for_every_row` shows the fault with no server, and compares the commits.
