# JSON's numbers were still sorted as text in some places

**Found by** the author of [the first mend](text-rounded-to-the-number-beside-it.md), and by a tester (a model) who ran each query over JSON and, in stock DuckDB, over typed columns.

**How it showed.** Over the values 1, 2, 9, 10, 11 and 100, the greatest was 9 in `ORDER BY ALL`, in the order of a `UNION`, in `SELECT * ... ORDER BY 1`, in an aggregate's own order, in a row such as `ORDER BY (qty, id)`, and in `list_sort` and `list_max`.
The 90th percentile was 9 too. The same run found that `'beta' IN p.tags` matched `["beta-x"]`, that a `PIVOT` over a JSON string counted nothing, and that `[2] = '[1.6]'` held.

**Cause.** The first mend respells a key that it finds in the syntax tree. The tree does not say which columns `ALL`, a star or a `UNION` has.

**Options.**

- Refusing every sort whose planned key is JSON would refuse `FROM events ORDER BY ALL`, which is common and was right.
- A key that suits any type, applied to `COLUMNS(*)`, covers `ALL`, but no position behind a star. We did not build it.
- We chose to ask the plan. If a sort by JSON is left, `OutputOrders` changes one `ORDER BY` at a time to see which sort it stands for. That sort names its columns by number, so the query goes into a subquery and is sorted outside. What is left after that is refused.

Aggregates, windows, rows and lists use the first mend's probe. A median of JSON is refused, since it lies between two numbers and needs their type. The string beside a list is refused by the plan's cast, even if the fraction belongs to a struct's field that could hold it.

**What failed on the way.** We expected `ORDER BY key(#2), #3` over two columns to fail. DuckDB took `#3` for the hidden column of the first key, and so dropped a key in silence. Each number now stands inside an expression.
A correlated subquery with `LIMIT` has no sort in its plan, but a window, which we missed at first.
Probing the fields of a row that is also a group left the probe with no plan, and then no key of the statement was mended. Such a row now stays whole.

**Cost.** A statement that reads JSON and has such an order is planned once more. If it does sort by JSON, it is planned twice more for each `ORDER BY`. Columns of one name then come back as `id` and `id_1`.

Whole lists and structs with JSON inside [were mended later](json-string-keeps-its-quotes.md).

**Tests.** `SqlRoundingIT`.
