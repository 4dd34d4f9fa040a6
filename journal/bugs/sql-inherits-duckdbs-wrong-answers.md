# SQL gave DuckDB's wrong answers, and DELETE acted on them

**Found by** an independent tester (a model), who tried DuckDB's public bug reports on the product. We found the second table's
faults while upgrading, before any release had them.

**How it showed** with DuckDB 1.5.6:

| query | result |
|---|---|
| a join over `ORDER BY ... LIMIT` | 51 rows for 9, in 26 of 150 tries on three cores |
| a `DELETE` of that shape | 80 rows removed for 16, in 9 of 150 tries |
| a window's count over `random() < 0.5` | wrong for 39 of 40 users |
| an ASOF join on `IS NOT DISTINCT FROM` | 398 matches for 597 |
| `DELETE ... WHERE date_trunc('month', t) <>` a time in mid-month | also removed the rows whose time was NULL |

DuckDB 2.0.1 cures those five, and has these among others:

| query | result | what we do |
|---|---|---|
| `date_trunc('hour', a_date) = TIMESTAMP '...'` | no rows | a macro gives dates the unit `day` |
| a filter on `s.inner.field`, where `s` also holds a list | tests a neighbouring field | the scan copies such a struct |
| `QUALIFY row_number() ... = 1` over a join with another window | returns another column's values | its pass is off |
| `LEFT JOIN` on ranges, then `IS NULL` | 714 rows for 486 | its pass is off |
| `SEMI JOIN` on two ranges and more | 483 rows for 714 | a nested loop runs it |
| `ASOF RIGHT JOIN`, `ASOF FULL JOIN` | loses unmatched rows | refused |

**Cause.** The faults are DuckDB's. We missed them because every test took the same DuckDB, with the same optimizer, for its oracle.

**Fix.** [The upgrade](../design/duckdb-2.md), with eleven passes off and the workarounds above.

**Test.** `SqlOptimizerIT`, whose oracle has no optimizer.

## Four forms that no setting cures

We first listed these as known, having looked only for a pass to turn off. Reading DuckDB's source for each cause showed that two
are not the optimizer's at all, and that each is wider than the example that we had.

| form | cause | also wrong | what we do |
|---|---|---|---|
| two tests of `random()` | five rules take equal expressions for one | under `OR`, in joins, across subqueries, with `uuid()` | a macro adds a number that differs at each place |
| | the filter combiner copies an operand | `x = floor(random() * 2) AND x = 0` | in `WHERE`, `HAVING` and `QUALIFY`, such a test becomes `(test) > false` |
| `GROUP BY 1, odd` | the binder replaces the second mention by the constant 42, and points the alias at it | `odd + 1` in the select list gives 43 | the alias is named before the position too |
| | two spellings are two groups | `GROUPING SETS ((1), (odd))` shows NULL | refused, with the way round |
| `WITH ... (WITH ...)` | the parser overwrites the inner clause | an inner name that is also a table's reads the table | a `FROM` goes before the parenthesis |
| `regexp_matches(s, '(?:)view')` | the rewrite to `LIKE` anchors an end that has an empty part | `(?i:)`, and computed patterns | a macro puts `()` before a pattern that has `(?` |

Macros come first where they can do the job, because rewriting the text changes the names of columns that have no alias. A macro has no way to
tell its calls apart, so `DrawNumbers` is a function that claims to be constant and is not: DuckDB folds each call once, before its other rules run.

What we turned down, or guessed wrongly:

- A collation on the pattern also stops the rewrite to `LIKE`, but for every pattern, and that rewrite makes plain ones quick.
- We expected `'vie|vie'` to end in an empty part once its common prefix is factored out. Stock DuckDB answers it rightly.
- Replacing the repeated alias by its position would be wrong where the alias is also a column's name. Naming it first is right either way.
- The lost `WITH` cannot be refused from the syntax tree, which no longer has it. It is found in the tokens.
- The source suggested that `random() BETWEEN x AND 0.5` draws twice. Four forms of it were right, so we took that rewrite out again.
- A draw in a join's `ON a = floor(random() * 9)` is left alone. Hiding it would turn a usual way to make sample data into a cross product.

**Tests.** `SqlOptimizerIT#isRightWhereNoSettingCuresDuckDb` also checks that stock DuckDB is still wrong in each case.
`theNeighboursOfThoseFormsKeepTheirAnswersAndNames` holds the statements that must not change.
