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

**Test.** `SqlOptimizerIT`, whose oracle has no optimizer. Its `duckDbIsStillWrong` holds faults that we found no way round.
