# The last listed forms stayed wrong

**Found by** developers, in [DuckDB's newer tests](../design/duckdb-2.md#a-second-reading-of-duckdbs-newer-tests). Each is a fault of DuckDB 2.0.1. Trying their neighbours showed that several were wider than we had listed.

| form | how it showed | fix |
|---|---|---|
| a sample of a few rows | `USING SAMPLE 10` drew 96% of its rows from the first 2% of two million | the rows are drawn by `ORDER BY random() LIMIT`; refused over a bare join |
| `reservoir_quantile` | a median of 7.6 million for 10.0, when one thread saw few rows | `quantile_disc` |
| a filter that tells equal keys apart, as 0.0 from -0.0 or a month from 30 days | it passed `EXCEPT`, and also `INTERSECT`, `GROUP BY` and a window's partitions | no filter pushdown for that statement |
| a quantile between the two infinities | 1970 | refused if a value is `-infinity` |
| `NOACCENT`, and also `NFC` and `nfc_normalize`, with a NUL | the text was cut there | a macro for the function; the collations refuse such a text |
| `rank(ORDER BY ...)` in a frame that ends before its row | ranks beyond the frame | refused |
| `json_group_array`, `json_group_object` and `variant_group_array` with their own order over a window | that order was ignored | refused |
| `recurring` in a query inside another's recursive part | it kept the rows of its earlier runs | refused |
| `x + 1` compared with a `UHUGEINT` above 2^127 | false for true | refused if that constant is written out |

## Samples

We had listed this as a rare matter of evenness. But DuckDB rounds the number of rows that each batch replaces, and for a small sample that is soon zero. The figures are the mean place of the sampled rows over 20 samples, where 0.5 is right.

| rows in the sample | 1 | 10 | 30 | 100 | 300 | 1,000 | 3,000 |
|---|---|---|---|---|---|---|---|
| of 100,000 | 0.03 | 0.25 | 0.56 | 0.50 | 0.50 | 0.50 | 0.50 |
| of two million | 0.00 | 0.01 | 0.49 | 0.50 | 0.50 | 0.50 | 0.50 |

So samples of under 100 rows are respelled. A seed orders the rows by a hash of itself and their numbers. A join cannot be wrapped without losing its aliases, hence that refusal.

## Equal keys

The earlier entry feared that the only cure was to stop all pruning. But files are pruned by a plan that is made first, so only the statement's own run loses pushdown.
That happens if a filter gives a float or an interval to a call that could tell, such as a division or a cast to text, above an operator that matches such keys. The optimized plan raises the suspicion, and the plan as bound shows where the filter was written.

Our first rule took any division of any double for such a call, if a matching operator lay anywhere below it. A tester (a model) found it wrong in both directions.

- It caught `GROUP BY price HAVING sum(price) / count(*) > 50`. Over four million rows, that took 1.0 s for 0.14 beside a narrow `WHERE`. With `FROM a, b` and an `IN` over a subquery it became a cross product, which we cancelled after 12 s, against 0.34. Beside a subquery in an outer join's `ON`, it was refused.
- It missed a filter on a `WITH` query, and one on a subquery's column that had already made the division.

So `EqualKeys` now follows each column up the plan. A filter counts only if it depends on a key's difference and on no column that is not a key, since DuckDB cannot push any other below the operator. A division of a float by a constant tells nothing.
We thought of comparing where the filter stands in the two plans instead. But inlining a `WITH` query also moves filters below a grouping, and a filter that is pushed onto constants vanishes.

## Infinities

A result cannot show the fault, since 1970 is a fair median. A second quantile over the finite values could, but it would double every median's aggregates, and `PIVOT` allows only one. So we refuse `-infinity` among the values.
That also refuses a median which lay between two finite times, and was right. The commoner `infinity` is still allowed.

That guard is a macro, which repeats its operand, so a median of a correlated subquery took 3.8 s for 0.4. Such an operand now passes through a lambda, which takes it once.

## What stays open

A collation is no function in the catalog, so no macro can replace it, and we guard only the operands that stand beside it. A text with an accent and a NUL is still cut if it is sorted as a bare column, or is compared with a column that got its collation in a subquery.
Guarding every text of the scan would cost those statements their row groups' bounds, and would still miss a text that the query makes. `icu_noaccent` does not cut, but it orders differently. Refusing the collation would break ordinary searches for names.

A sort key that repeats a collated group or item is guarded as they are. At first it was not, and DuckDB then no longer saw that it was the group.

A statement that does lose filter pushdown, for equal keys or for [a `coalesce` of its own constant](filter-over-an-added-column-was-answered-at-random.md), still makes a cross product of `FROM a, b` if its `WHERE` has `IN` over a subquery. `JOIN ... ON` avoids that. DuckDB can turn the pass off only for a whole statement.

A statement that reads no table is not planned, so a zero's sign can still pass its `GROUP BY`.
We found no concrete wrong answer behind the listed corners of `UNION` and `VARIANT`, having searched only the commits' messages.

**Test.** `FaultyOperatorsIT`. Its `plainDuckDbIsStillWrong` fails once DuckDB is cured of a form, except for `reservoir_quantile`, whose fault depends on the threads.
