# Types that nobody had chosen rounded values

**Found by** an independent tester (a model), with dbt. All but the first showed in plain SQL too.

| How it showed | Cause | Fix |
|---|---|---|
| `dbt.type_float()` stored 1234567.89 as 1234567.875 | DuckDB's `FLOAT` has four bytes | The adapter translates the name, also in contracts and seeds. The other portable types are as in PostgreSQL |
| `1.23456::numeric` was 1.235 | Only the PostgreSQL port [mended such casts](bare-numeric-keeps-three-decimals.md) | The worker does so for every route, and for stored views. A column that is declared so has nine decimals |
| After `NULL AS amount`, a later 1.5 was stored as 2 | DuckDB makes an `INTEGER` of a bare `NULL` | A comment marks the column, which then refuses fractions |
| In dbt, `0 AS amount` or `1.5 AS amount` did the same to later runs | SQL rounds on assignment | The adapter looks for such values in the staged rows, and fails the model |

**What we rejected for the `NULL`.** PostgreSQL makes it text, but `coalesce(amount, 0)` and `sum(amount)` would stop working, and `max` would sort by letters. A `DOUBLE` rounds long ids, and spells 17 as `17.0`. A refusal would stop the many models that have a placeholder which is never filled.
`DESCRIBE` shows such a column as `INTEGER`, so only `typeof` finds it. We did not widen a dbt model's column unasked, since that rewrites the table.

**Cost.** `CREATE TABLE AS` with an integer column plans its query once more. A copy of a marked table has a plain integer column, as have tables from earlier releases. A bare `numeric` in plain SQL now has [the port's limits](bare-numeric-depended-on-its-surroundings.md). A nested one in a cast, as in `::STRUCT(a numeric)`, keeps three decimals.

**Tests.** `SqlUnstatedTypesIT`, and `test_a_float_has_eight_bytes_in_models_contracts_and_seeds` and `test_later_rows_are_not_rounded_to_the_types_of_the_first_run` in `test_dbt.py`.

**What a second tester (a model) found.**

| How it showed | What we did |
|---|---|
| dbt rounded `{a: 1.5}` to a first run's `{a: 0}`, and cut a time to its `DATE` | The adapter checks structs, maps and dates too. A snapshot's own bounds are exempt, since a deletion has the run's time |
| A contract's `numeric` refused `1.5::numeric`, whose scale now follows its value | It accepts any decimal |
| A column made from `NULL` stored `'02134'` as 2134 | It refuses digits with a leading zero or plus sign |
| `::STRUCT(a numeric)` kept three decimals | It is refused. Nine decimals would still round in silence, and eighteen would keep a double's noise |
| A `NULL` that comes from a `WITH` query gets no mark | Not fixed: `typeof` does not find it there |
| `CREATE TABLE t AS SELECT 0::numeric` has three decimals, and rounds later rows | Not fixed: the port fits a constant's type to its value before the worker sees the statement. The adapter's check covers this and the last |
| `from_json(j, '{"v": "numeric"}')` keeps three decimals | Not fixed: the type is inside a string |
| `1e22::numeric` is 10000000000000000905969.664 | Not fixed: the constant is a double, which DuckDB scales inexactly |
