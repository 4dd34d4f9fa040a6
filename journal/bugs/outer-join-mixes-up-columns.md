# An outer join gave one column another's values

**Found by** us, while reading 3,983 subjects of DuckDB's newer commits and running 391 of its newer test files.

**How it showed.** `SELECT a.i, b.i, c.i FROM u b LEFT JOIN u a ON (SELECT 3) = a.i JOIN u c ON b.i < c.i` gave `3,3,1` for `3,1,2`. Answers differed in 48 of those files, often only in notation. About ten differences are unexamined, such as `random()` in a join's condition, and 1,280 errors are unread.

**Cause.** A subquery in the `ON` of any join but an inner one adds a column, and the next join is told to drop it. A hash join does. The nested-loop and merge joins do not, so every later column shifts by one.
Our first guess was DuckDB's ordering of joins, since its fix `c263aaaa8b0` has this query as a test.

**Options.** We crossed six kinds of join and ten conditions with what follows them, and compared each query with one that has no subquery.

| option | wrong or failed |
|---|---|
| none | 182 of 1,680, and 492 of 3,000 with more kinds of next join |
| without `join_order`, without `unused_columns`, without both | 181, 188 and 187 of 1,680 |
| refuse a plan that has a column to drop | it would refuse 86 of each 120 queries, even before a join by equality, which is right |
| `ANTI JOIN (SELECT 1 WHERE false) ON true` after the outer join | 0 of 3,000, whether the next join is a merge or a nested loop |
| the same, without folding, filter pushdown and the ordering of joins | 1,011 of 3,000 |

**Fix.** `JoinBarriers` adds that empty join. It has no columns, so `*` and every alias mean what they did, and filter pushdown replaces it with a plain projection.
The few statements that must run without that pass are refused if they also have this form.

**Test.** `FaultyOperatorsIT#aSubqueryInAnOuterJoinShiftsNoColumn`, and a case over `range` in `isAnsweredRightly`. The figures above are from plain DuckDB's own tables.
Over our tables, only one of that test's nine queries failed without the fix, so the others guard the respelling. We suppose that the projections of our scans hide the fault, but did not confirm it.
