# PyIceberg's delete by an inequality drops a whole file that has a null

The server now refuses such a delete. The last section says what is left.

**Found by** an independent tester (a model), on the engines.

**How it showed.** A file had `keep`, `drop` and NULL in `s`. After PyIceberg 0.11.1 ran `delete("s != 'keep'")`, or the same with `not in`, the table was empty.

**Cause.** For those two tests, PyIceberg's `_StrictMetricsEvaluator` says that every row of a file matches if the column has any null or NaN. It then drops the file unread.
It does the same with no server. Its makers corrected this in their pull request 3521, which is in the first candidate for 0.12. We read that change, but did not run it.

**Why the server did not stop it at first.** The commit does not carry its condition. On one file, the wrong delete and a rightful one of every row have the same summary, and mark the same entry as deleted.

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

**Tests.** `test_pyiceberg_deletes.py#test_a_delete_by_inequality_keeps_the_equal_rows` and the three tests after it failed before the refusal below.
`test_pyiceberg_faults.py#test_drops_a_file_with_a_null_for_an_inequality_by_the_same_commit_as_for_every_row` shows the fault with no server, and compares the commits.

## The refusal

Once PyIceberg 0.12 was released with its fix, "refuse both" had a remedy to offer, and we took it. `UnreadDrops` refuses a `delete` snapshot of a release before 0.12 if it drops a file in which a column is partly null or NaN.
It takes the counts from the manifests that the commit replaces. Those are read anyway, are exactly what PyIceberg saw, and include files from earlier in the same transaction, whose NaNs and late columns the first guard had missed.

| option | verdict |
|---|---|
| Refuse only a delete that leaves some file | It misses the reported case, in which the table had one file. |
| Let a delete of whole partitions pass | `day = 5 and s != 'keep'` makes the same commit as `day = 5`. |
| Refuse an `overwrite` of every file too | It would stop the plain `overwrite(rows)` of nearly every real table, to catch a rare filter. |
| Refuse that only if the new rows have no null in the column | A nightly job would fail on the first night without a null, and pandas keeps nulls under `!=`, so the loss would remain. |
| **Refuse all but an overwrite of every file, unless the writer vouches for its filter** | Chosen. The other rows were judged by reading PyIceberg's source, and not built. |

**Cost.** Right deletes and partition overwrites of older releases are refused too, until the program is upgraded or passes `tallyhouse.null-safe-filter`. Other clients' commits do no more work.

**What is left.** An `overwrite` by `!=` that drops every file still loses the equal rows, as `test_so_does_an_overwrite` shows. An independent tester (a model) lost them also by a `delete` and an `append` in one transaction (`test_and_a_delete_that_an_append_follows`). PyIceberg's `overwrite` consists of those two steps, so the commit is the same. And every release, 0.12.0 included, drops the null rows of a file whose statistics rule out the constant,
as `test_a_delete_by_inequality_keeps_a_file_of_nulls` shows. That follows Iceberg's rule that a null differs from any value, though PyIceberg keeps such rows when it reads the file. We ran 0.12.0 once by hand: it kept the equal rows, and was not refused.

## Why the remaining losses are not refused

Each makes the same commit as an ordinary correct request, because a commit lists files and has no condition. We ran each pair with PyIceberg 0.11.1 against a node, on equal tables, and recorded all its requests to the catalog.
Apart from random ids and times they were equal byte for byte, and they left the same rows.

| the commit that loses rows | what the server gets | the correct request that sends the same |
|---|---|---|
| `delete("s != 'keep'")` on a file with nulls and no `'keep'` | a `delete` that drops a file with a null | `delete("id < 5")` |
| `overwrite(rows, "s != 'keep'")` before 0.12 | a `delete` of every file, then an `append` | `overwrite(rows)` |
| `delete("s = 'a' or (s is null and id = 7)")` | a rewrite without the `'a'` and null rows | `delete("id > 1")` |

## A further attempt

We let the refusal of releases before 0.12 cover a column that has nothing but nulls too, which ended the first loss in that table for them.
An independent tester (a model) then showed the price. Any table with one column that is never filled, as is usual for events, had its deletes and overwrites by partition refused, and its upserts too. The error's advice, to upgrade, led straight back to the loss. So we undid it.

None of these has a fix on the server. Each pair of requests in the table is equal byte for byte, and so are the tables before them, so any rule gives both the same answer. To stop a loss, it must refuse its twin.
That is the plain `overwrite(rows)` of 0.11, any delete of a file that has a null, or any rewrite of a file that has one. The last two have no release to upgrade to. They all stay open.
