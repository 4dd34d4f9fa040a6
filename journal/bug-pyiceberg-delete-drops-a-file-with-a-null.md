# PyIceberg's delete by an inequality drops a whole file that has a null

**Found by** an independent tester (a model), on the engines.

**How it showed.** A file had `keep`, `drop` and NULL in `s`. After PyIceberg 0.11.1 ran `delete("s != 'keep'")`, or the same with `not in`, the table was empty.

**Cause.** For those two tests, PyIceberg's `_StrictMetricsEvaluator` says that every row of a file matches if the column has any null or NaN. It then drops the file unread.
It does the same with no server. Its makers corrected this in their pull request 3521, which is in the first candidate for 0.12. We read that change, but did not run it.

**What did not work.** The commit does not carry its condition. On one file, the wrong delete and a rightful one of every row have the same summary, and mark the same entry as deleted.

| remedy | why it fails |
|---|---|
| Refuse or repair the wrong commit | Any rule that stops it also stops the rightful one. |
| Refuse both | The server does not know the column, so this would refuse to drop any file with a null in any column. That is most deletes of old data, and most overwrites. |
| Read the condition from a scan | PyIceberg drops files before it plans a scan, and plans none if no file needs a rewrite. |
| A table property | None changes the decision. `write.delete.mode` only gives a warning. |
| Hide the bounds | The evaluator answers before it looks at them. We ran it so, and it still dropped the file. |
| Hide the null count | PyIceberg, like Java, then takes the column to have no nulls. We ran it so, and `s < 'z'` dropped the file with its null row. |
| Hide both, and the NaN count | The evaluator then keeps the file, as we saw without the bounds and the null count. But all engines read the same manifests, so none could prune by a column in a file where it has a null, or answer `count(s)` from them. |

**Fix.** The last remedy, for PyIceberg alone. If its credential may write, the replies to its loads, creates and commits name manifest lists under `rendered/pyiceberg/` (`PyIcebergNames`).
A read there copies the usual list or manifest in memory, without the bounds and the positive counts of a column that has a null or NaN in the file (`PyIcebergCopies`). PyIceberg then reads the file, and keeps the right rows.
There is no second rendering, and nothing new is stored. A commit's list names the copies, which `ManifestDiff` takes for their originals. The entries that PyIceberg writes back lack statistics, but the catalog takes only their paths and sequence numbers.

A file that the open transaction wrote is in PyIceberg's own manifest, which we cannot change. So a commit gets 400 if it adds a file with a null or NaN and then drops it unread (`UnreadDrops`).

**Cost.**

- With a credential that may write, PyIceberg cannot skip a file by a column in which that file has a null or NaN, and `inspect` shows no such statistics. This holds for every release, since we could not run 0.12.
- That refusal also meets a right transaction, such as an append of nulls and then an overwrite of everything. It must be committed in two parts.
- On 6,000 files of 21 columns, PyIceberg planned a scan in 0.56 s from copies and 0.44 s from the originals, in one run each on a busy machine.
- A node keeps copies in a further sixteenth of `iceberg.cache-bytes`. They are compressed with Zstandard, which PyIceberg 0.11 depends on, and an earlier release may need as an extra.
- During an upgrade, a node of the earlier release answers 404 for a copy, and 400 for a commit that names one.
- PyIceberg's faults in filtering rows now reach files that bounds used to rule out. One of them loses rows, as follows.

**Still open.** When it rewrites a file, PyIceberg keeps a row whose condition is unknown only if the condition does not test that column for null. So `s = 'a' or (s is null and id = 7)` deletes every row with a null in `s`.
We found this by reading `_expression_to_complementary_pyarrow`, and saw it before the fix too. The commit is an ordinary rewrite with no condition, and no statistics take part, so the server has nothing to judge or hide.

**Tests.** In `test_pyiceberg_deletes.py`, `test_a_delete_by_inequality_keeps_the_equal_rows` failed before the fix, and so did the tests of an overwrite, a NaN and a transaction.
`test_a_condition_that_also_tests_for_null_keeps_a_null_that_it_does_not_match` is expected to fail.
`test_pyiceberg_faults.py#test_drops_a_file_with_a_null_for_an_inequality_by_the_same_commit_as_for_every_row` shows the fault with no server, and compares the commits.
