# Statements that were cut up or named unlike DuckDB's

**Found by** an independent tester (a model), on SQL.

**How it showed.** `SET s = 1., n = 2` stored a struct in `s`. `DROP COLUMN IF EXISTS "geo.city"` dropped a struct's field.
`VALUES` in parentheses stored `1.0` for `1`. `MERGE ... USING (id)` refused a bare `id`, and a source with the target's
name. `Sales.Orders` did not find the table that those words had created. A struct put in a `JSON` column was stored as
display text, and `TIMESTAMP(0)` did not round. Dropping a struct's only field broke every read. Unsigned numbers in a list
came out negative through JDBC.

**Cause.** Each had its own. The lexer took a number's dot for the dot of a name. Iceberg's builders take dotted strings,
which lose the quotes. Only a bare `VALUES` had its values cast one by one. `USING` was rewritten as `ON`. A namespace and
its table were folded to lower case only together. A table forgot the declared type, and only a result's top level was
widened.

**Fix.** Numbers are one token. Names are resolved part by part, also in `PARTITIONED BY`. `VALUES` is recognised inside
parentheses and before `ORDER BY` or `LIMIT`. `USING` stays a join's `USING`. The last field of a struct cannot be dropped in
SQL, and an empty struct from elsewhere gets an error that names it. Widening goes to any depth.

When source and target share a name, both get hidden aliases. Hiding only the source's looked simpler, but `ON t.id = t.id`
would then have matched every row.

A column that is declared `JSON`, `TIMESTAMP_S` or `TIMESTAMP_MS` gets a comment that says so, and values are cast to that
type before the stored one. Writing every struct as JSON would have differed from DuckDB for `VARCHAR`. Only those words are
read from a comment, and only while they fit the column's type.

**Cost.** A new `JSON` column refuses text that is not JSON from SQL, as DuckDB's does. Columns that exist have no comment,
and behave as before. An unnamed struct with an unsigned number in it is returned as text.

**Test.** `SqlDialectIT`.
