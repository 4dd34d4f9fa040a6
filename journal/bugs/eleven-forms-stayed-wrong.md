# Eleven forms of SQL stayed wrong in silence

**Found by** a developer (a model), by [running DuckDB's newer tests](../design/duckdb-2.md#a-second-reading-of-duckdbs-newer-tests). An independent tester (a model) found the zones in lists.

**How it showed.** Each gave a wrong value with no error, such as 1.20 for `'0.00123e3'::DECIMAL(4, 2)`. **The cause** of each is in DuckDB 2.0.1.

**Fix.**

| what decides that the answer is wrong | forms | what we do |
|---|---|---|
| nothing that we need to know | `list_select`, `json_merge_patch`, `least` of constant intervals | a macro or a respelling gives the right answer |
| a value | exponents behind zeros, `UTC+05:30` in a list or struct, quantiles of 16 to 18 digits | a macro fails on such a value, so an ordinary median of `DECIMAL(18, 2)` still works |
| a type or a scope | `json['0']`, arrays in running windows, `unnest` over a correlated aggregate, a lateral `ASOF JOIN` | `TypedForms` refuses it by the plan |
| the syntax | `count(t.*)` | it is refused, unless the join's condition compares a column of `t` |

Nine rarer forms are now [refused](../../docs/reference/sql.md#forms-that-are-refused) in the same ways.

**What failed.** We expected the plan before optimization to show every `least`, but the binder already folds intervals that are compared.
The macros first called `error`, which is volatile. A tester showed that no median or cast to a decimal could then be used by its alias or in a window, so they now fail by a cast.

**What is left.** A text column that is cast implicitly passes no macro, and refusing every such comparison would break sound ones. The plan's checks miss a statement whose plan has no form in JSON.
`list_aggregate(l, 'median')` is not checked, nor is a small `mad` of very long decimals. For `count(t.*)`, a name with no table in the condition is taken for one of `t`.

**Cost.** Some right statements of these shapes are refused. A statement that raises a suspicion is bound once more. Nothing was timed.

**Test.** `MendedExpressionsIT`. The eleven were expected failures there before. The cases for the rarer forms and for writes were not run without the fix.
