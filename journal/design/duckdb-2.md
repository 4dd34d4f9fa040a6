# Moving to DuckDB 2.0, and which parts of its optimizer to trust

## The problem

DuckDB 1.5.6 [gave wrong answers](../bugs/sql-inherits-duckdbs-wrong-answers.md) to ordinary analytics queries. A tester tried two cures on copies
of the product. Turning off two passes cured three faults of five. Swapping in 2.0.0, with no other change, cured all five, and answered 42 of 43
queries rightly where 1.5.6 answered 35. We took 2.0.1, the newest release.

## What the swap broke in silence

The trial suggested that no code needed to change. That was wrong in four ways.

**Nothing was pruned, and every table was fetched whole.** We read filters from DuckDB's plan as JSON. Our first guess was that only the JSON's field
names had changed, and they had, but mending them changed nothing: 2.0 refuses to serialize any plan with a table function from the C API, and we
then fell back to reading everything. An empty table as a stand-in would have statistics, from which the optimizer could remove the filters. So each
table is now a call of the built-in `repeat_row` while the plan is made, which has neither statistics nor pushdown. The view is a stream before and after, so a slip
cannot leave a stand-in to be read. `SqlAnswersIT#prunesByEveryDocumentedKindOfFilter` now counts files for each kind of filter.

**A query could write.** 2.0 allows `COPY`, `INSERT` and `DELETE` in a `WITH` clause, and still calls the statement a SELECT, which the sandbox's first
layer relied on. That layer now allows only the three kinds of node that read.

**Stored views would change meaning.** `~` began to match a part of a string, `n % 0` and arrow lambdas became errors, and a bare NULL got its own type. DuckDB's
migration guide lists only two of these; we found the others by comparing the two versions' settings. Four settings restore them. All four are deprecated, so
the next upgrade must rewrite views or break them. With those set, we ran the queries of 1,304 of 1.5.6's test files on both versions, and 44 files differed.
Most are corners such as `BIGNUM` and years before 1900. The ones that users may meet are in the changelog.

**Names changed.** Tuples became a type of their own, whose fields Arrow got as `element1`. A schema named `temp` made DuckDB's own catalog ambiguous.
The column of `range(3) r` is now `r` in `SELECT *`, which `MERGE` used. The existing tests caught these three. The library for macOS has a new name, and is now for Apple's processors only.

Its Parquet writer also counts NaNs now, in a field that Parquet's Java library does not know. A posted file with that field is rewritten, since we cannot audit it.

## Finding 2.0.1's wrong answers

The issue tracker, as far as we could search it, had no report against 2.0.1. We tried six open reports of wrong results from earlier versions, and all were cured.

The better source was the tests that DuckDB added or changed in the six weeks after the release. We ran the queries of 1,417 such files on 2.0.1. Where an
answer differed from the expected one, we ran it without the optimizer, and then without each pass in turn. Of the files, 214 had a difference. In 169 a difference stayed
without the optimizer; many of those are new features, deliberate changes or artefacts of our simple runner, and we read only the ones that looked like analytics.
The others named the passes below.

## What each pass is worth

The load is TPC-H at scale 0.5 and eight queries over two million events, on local Parquet with two threads. The figures are seconds of CPU for all 30
queries, in three rounds that alternate the settings. The machine was busy, so differences under a tenth mean nothing.

| pass turned off | what it gets wrong | CPU seconds | now |
|---|---|---|---|
| none | | 6.5, 7.3, 8.4 | |
| `top_n_window_elimination` | returns another column's values | 6.5, 7.9, 8.2; each user's latest event takes 600 ms for 200 | off |
| `outer_join_simplification` | makes an anti join that keeps too many rows | 6.6, 7.5, 8.6 | off |
| `partial_aggregate_pushdown` | `product` over a join gives NaN for 0 | 6.3, 7.1, 7.8 | off |
| `statistics_propagation` | an overflowing sum over an outer join; `ILIKE` beyond ASCII | 6.9, 7.7, 7.7; a bare `count` and `max` take 50 ms for 10 | off |
| `window_self_join` | reads files again that a filter had excluded | 6.7, 7.2, 8.1 | off |
| `partitioned_execution` | the same | 6.8, 8.0, 7.9 | off |
| `deliminator` | loses rows with a subquery in an `IN` list | 6.3, 7.3, 7.6 | off |
| `filter_pullup` | draws a sample twice under `INTERSECT` | 6.7, 7.3, 7.5 | off |
| `aggregate_function_rewriter` | drops a collation from an ordered `list` | 6.4, 7.4, 8.3 | off |
| `common_subexpressions` | takes 0.0 for -0.0, and a nested month for 30 days | 7.6, 8.6, 7.8 | off |
| `compressed_materialization` | cuts the text `-nan` short | 6.4, 7.4, 7.7 | off |
| `expression_rewriter` | hours of a date; an empty group in a pattern; infinite dates | 19.2, 20.0, 20.1; one query stopped at 12 | on |
| `filter_pushdown` | two `random()` tests become one; inner structs; collations | 30.7, 31.9, 32.3; two queries stopped at 12 | on |
| `unused_columns` | a zero's sign in a joined struct; inner structs | 16.6, 19.6, 21.6 | on |
| `join_order` | filters that differ only in a zero's sign | 12.3, 13.9, 14.1 | on |

With all eleven off, a second run took 7.5, 7.9 and 8.1 s, against 7.4, 8.0 and 8.2 s with none off. Each user's latest event took 440 ms for 160, while
TPC-H's queries 4 and 21 became faster: 110 ms for 230, and 280 for 470. We did not measure at a scale that spills, nor the time that a small query takes to plan.

We turned off every implicated pass that SQL can do without, even where we could not show that a tenant reaches its fault. The last four must stay: without the first two
nothing is pruned, and ordinary joins become cross products. Their single rules have no switches. So we steer round the two faults that analytics would meet, and list the rest as known.

- `date_trunc` is a macro that gives a date the unit `day` in place of any finer one. Casting the date to a timestamp was also right, but hides the column from the rule that makes
  `date_trunc('month', day) = ...` prune. With the macro, 3,780 comparisons (20 units, three types, nine constants, seven operators) agreed with the unoptimized answers.
- A struct that holds both a struct and a list or map is copied by the scan, so all its fields are read. We did not measure that.

Two join operators lose rows whatever the optimizer does. A statement with a semi or anti join on ranges gets nested loops. For `ASOF RIGHT JOIN` we tried DuckDB's
other implementation, `debug_asof_iejoin`, which fails on integers, so that join is refused.

## Tables that the syntax tree does not place

We point each table at its view by the offset that DuckDB's syntax tree gives. An independent tester (a model) found that 2.0 gives none for `TABLE t`, `DESCRIBE t` and
`SUMMARIZE t`, and the alias's for `FROM x: t`, so the upgrade had these refused. We then compared both versions' trees for some fifty ways to name a table. `(SHOW t)` has the same fault,
and the new parser itself refuses `FROM ONLY t` and `FROM t *`.

Searching the text for the name would not tell a table from a `WITH` query of that name. So `ShortForms` spells these forms with `FROM` before they are parsed. A form that it misses
is still refused, never misread. The test is `NamesAndNestedTypesIT#findsATableWhereverDuckDbLetsOneBeNamed`.

## Two changes that we let through

The same tester found that `ln(0)` and `sqrt(-1)` now give an infinity and NaN, where they failed. Setting `ieee_floating_point_ops = false` brings the errors back, but it also turns
`1 / 0` from an infinity into NULL and makes `pow(0, -1)` fail. That would change queries that worked, so we left it.

Columns with no alias are also spelled differently: `CAST(i AS VARCHAR)` is now `CAST(i AS text)`. No setting restores that. A view could take its names from its stored schema by position,
but a view of `SELECT *` would then mislabel columns after its table had lost one and gained another.

## A second reading of DuckDB's newer tests

The list of those 169 files was not kept, so we ran the comparison again, against DuckDB's commit `cab8beba775`. It is 8,344 commits past 2.0.1, not counting merges.
We did not read those commits. We read about 200 subjects that a search picked, and relied on their tests for the rest.

Of 2,668 new or changed test files we left out 854, on storage, indexes, CSV, settings and other parts that a tenant cannot reach. A throwaway runner put the other
1,814 through the library with our settings and respellings. It skipped slow tests, hashed results, and files that need other extensions. In 236 files a query gave
another answer, and we read the first difference of each. We also read the first query of each file that hung, that should have failed, or that differed after a failed set-up.

Most are new features, changes of intent such as wider decimals, or faults of DuckDB's own tables. [Some we now mend or refuse](../bugs/duckdbs-newer-tests-showed-more-faults.md),
and [most of the others](../bugs/eleven-forms-stayed-wrong.md) too. Six more stayed open for a time, as did these rarer ones. [A later entry](../bugs/six-forms-and-rarer-ones-stayed-wrong.md) says what became of each:

- A filter that tells 0.0 from -0.0 passes an `EXCEPT`, or moves along an equality. Two aggregates that differ in `1 month` and `30 days` inside a struct are taken for one.
- `< ALL` and `> ANY` over structs whose fields are in another order.
- `TRY_CAST` of a date beyond the timestamps' range in a comparison, and quantiles between infinite timestamps.
- `strip_accents` beside a NUL, `->` with a key that holds both a quote and a slash, and the evenness of reservoir samples.
- `regexp_extract` with names ignores the option `k`, `uuid_extract_version` misreads versions above 9, and an `AT` clause on a `WITH` query is ignored.
- Corners of `recurring`, `UNION`, `VARIANT`, `BIGNUM`, `UHUGEINT` and the types with nanoseconds.

`round_even(45.55::DOUBLE, 1)` is no fault: it gives 45.5, and that double lies just below 45.55.

Later we ran 825 of the other 854 files, which is all but the slow ones and those on extensions and secrets. The runner skipped 26, and 62 differed. Nine of those are on CSV,
and we read the first difference of the rest. They need DuckDB's own tables, macros or settings, or several connections, or they fix a sample's rows or a type's name.
Of the 4,040 commits that touch the parser, planner, optimizer, operators, functions, types, ICU, JSON or Parquet, we read about 1,100 subjects, having dropped the others by keywords.
Some 35 queries written from those subjects were mostly right. They showed the `n` least intervals, a list of JSON with a NULL, and the three in the last item but one above.

Two faults looked serious and were not ours. Directly over `read_parquet`, `t::DATE = ...` loses the last hour of a day of 25, and a filter on `t::TIMETZ` loses rows.
We wrote a fix, but its tests passed without it: the faults vanish behind a projection, and our scans always have one. The fix went, and the tests stayed.
A tester's lead on `common_subplan` over repeated self-joins did not repeat, in eight forms of ours or in DuckDB's own test for it.

`SqlAgainstPostgresIT` now sends generated reads and writes to a node and to PostgreSQL. The build runs 300. One run of 2,000 with another seed found no difference either.

## The standing test

`SqlOptimizerIT` draws queries from a grammar of filters, limits, windows, joins, subqueries and set operations, and compares the product, cached and streamed, with a
DuckDB that has no optimizer. It cannot see a fault of an operator that both use. At the next upgrade, run it with a large `-Dqueries.count`, and repeat the run of DuckDB's newer tests.
