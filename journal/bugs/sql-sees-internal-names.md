# A DELETE that named a missing column emptied the table

**Found by** an independent tester (a model), on SQL.

**How it showed.** `DELETE FROM t WHERE file_id IS NOT NULL` removed every row of a table with no such column, and `SET x =
place` stored row numbers. The other way round, one posted event with the key `#row` made every statement on its table fail.

**Cause.** An edit is one SELECT, whose outputs were aliased `file_id`, `place` and `edit`. DuckDB lets the other expressions
of a SELECT see its aliases. The helper columns `#file`, `#row` and `#part0`, and the relations `#target` and `#source`, had
fixed names that a statement or a column could use too.

**Fix.** The SELECT has no aliases now; its outputs are named from outside. Renaming them would only have moved the hole.
Every other helper name comes from `Sql.hidden`, which starts it with 64 random bits, and DuckDB's errors are cleaned of such
names, since they list the columns in scope. A position such as `#7` that lies past the table's columns reached the helpers
too, and is refused. An unnamed `MERGE` source was called `source`, and now has DuckDB's name for it.

**Cost.** A subquery of an edit cannot use a position greater than the target's number of columns. Speed was not measured.

**Test.** `SqlDialectIT#noNameOfTheRewritingCanBeUsedOrIsSuggested` and `#aColumnMayHaveAnyName`.
