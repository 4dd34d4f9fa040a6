# DuckDB's newer tests showed more wrong answers

**Found by** a developer (a model), by [running those tests](../design/duckdb-2.md#a-second-reading-of-duckdbs-newer-tests). Independent testers (models) had named four as leads.

**How it showed,** and **the fix** for each:

| form | result | what we do |
|---|---|---|
| outside UTC, `instant IN (SELECT day ...)` | the days are taken for UTC, so nothing matches | refused |
| `SELECT DISTINCT unnest(struct)`, and some orders behind one | rows are lost, or sorted by another column | refused |
| `CASE floor(random() * 2) WHEN ...` | draws again for each `WHEN` | a lambda holds the draw |
| a filter by `random()` over `unnest` | keeps all of a list or none | the statement runs without `filter_pushdown` |
| `least` and `greatest` of intervals | 36 hours are less than a day | macros over `list_min` and `list_max` |
| a `TIMESTAMPTZ` plus `1 month -1 second` | 29 March for 31 March | the parts are added in turn, or it is refused |
| `date_diff` from a day with no midnight | a day too few | a macro compares the dates |
| `count_if` over no value | NULL | 0 |
| `ASOF JOIN LATERAL`, an alias `"0"`, approximate counts under a collation, and other rare forms | | [refused](../../docs/reference/sql.md#forms-that-are-refused) |

**Cause.** All are faults of DuckDB 2.0.1.

**Cost.** Some right statements of those shapes are refused too. Faults that depend on types are found in the plan, so they are missed in a statement that reads
no table, or whose plan has no form in JSON. A respelled column with no alias costs one more call, which keeps its name. Nothing was timed.

**Test.** `MendedExpressionsIT`.
