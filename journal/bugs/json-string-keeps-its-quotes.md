# Functions of text saw a JSON string's quotes, and seven rarer wrong answers

**Found by** a tester (a model), and listed for a while as known issues.

**How it showed.** `p.plan = 'pro'` found its rows, but `left(p.plan, 1) = 'p'`, `length(p.plan) = 3` and `lower(p.plan) IN (SELECT ...)` found none. `SET name = p.plan` stored the quotes. Release 0.5.0 does the same.

**Cause.** JSON is text to DuckDB, so every function of text takes it as it is spelt.

**Options.** We first took the quotes off only for `lower` and `trim` inside a comparison, and told users to write `->>`. That left most filters wrong in silence.
Taking them off everywhere changes queries that allow for them, such as `substr(p.plan, 2, length(p.plan) - 2)`. We chose that all the same, since one rule is easier to know than a list: where text is wanted, JSON is read as `->>` gives it.
A value that is made on the spot by `to_json` or a cast keeps its spelling, so `||` can still build JSON. `JsonTexts` has the functions, and the special case for `lower` is gone.

**A wrong turn.** At first the rule covered a written cast too, such as `p[1]::VARCHAR`. But that cast keeps JSON's spelling in DuckDB, in PostgreSQL and in 0.5.0, so programs rely on it, and it is no wrong answer.
A test that compares us with DuckDB failed, and was changed to fit. An older script that reproduces another bug then showed the regression. The cast and that test are back as they were.

**The trap.** Our own `UPDATE` and `MERGE` cast each new value to its column's type, which looks like a written cast. So a text column's value is wrapped in a macro that does nothing but mark it as wanted for text.

**Three gaps** were found by a second tester. `string_agg(DISTINCT p.plan, ',' ORDER BY p.plan)` failed, since its key was no longer its argument, so it now gathers the sorted JSON in an array and joins that.
A chained call such as `plan.upper()` was unquoted twice, which lost the string `"null"`. And the quotes of a list's elements stayed in `concat_ws`, in `list_aggregate`, and wherever the list was a cast such as `tags::JSON[]`.

## The other seven

| form | what we did |
|---|---|
| `coalesce(p.v, '1.10') = '1.1'` | A text that spells a number is a JSON string. Making every such text a string would have sorted the default of `coalesce(p.n, '0')` after all numbers. So a constant stays a number if it is zero or plainly spelt, and the statement quotes no other spelling of it. |
| an order by a list or struct with JSON inside | The key is built from the type, with each JSON part replaced. `<`, `least` and `list_sort` over such values are refused. |
| `CREATE TABLE AS` of `0::numeric` | In such a statement a constant is cast as any other value is, and gets nine decimals. |
| `CREATE TABLE AS` of a `WITH` query's `NULL` | DuckDB casts it to an integer as it leaves that query, so `typeof` cannot see it. We hoped that a setting would turn that off, but it does not. `NullColumns` follows the column down the plan. |
| a bare `numeric` in `from_json` | It is refused. |
| `1e22::numeric` | A large double constant goes through its text. |
| `NOACCENT` on a text with a NUL | A sort key is guarded where its column is made. A comparison with a subquery's collated column is refused, since no expression there can carry a guard. |
| a zero's sign in a statement with no table | Such a statement is planned too, if it both groups and filters. |

The case of `EXCEPT` over a struct's field, with -0.0 and 0.0, had been dropped from the tests. It is back, and needed no new mend.

**Tests.** `SqlRoundingIT` and `FaultyOperatorsIT`.
