# A JDBC string gained a time of day

**Found by** an independent tester (a model).

**How it showed.** With `stringtype=unspecified`, `2027-01-05 +02` was stored as `2027-01-05 00:00:00+02`. With `preferQueryMode=simple`, `setDate` was refused.

**Cause.** That is how the driver sends a date, with no type, and DuckDB cannot read it. The port recognized the driver, and took every such parameter for a date.

**Fix.** The port leaves the text alone, and no longer recognizes drivers. `OffsetDays` adds midnight where DuckDB's plan casts the constant to a date or a timestamp, and where text is assigned to such a column.

**What we rejected.** Running the statement again with midnight after a failed conversion cannot tell which of two equal parameters was the date.

**Cost.** A statement with such a constant is planned once more, unless the constant goes straight into a column. Our first form missed a date that reaches its cast as a subquery's column, as in `MERGE ... USING (VALUES (?))`. Comparing 28 statements with 0.5.0 showed that, and such columns are now mended too. `ARRAY[?]::date[]` still fails; cast the parameter itself.

**Test.** `PostgresPortIT#textThatLooksLikeADateIsOneOnlyWhereADateIsWanted`.

**What that fix broke.** A tester (a model) compared 70 statements with 0.5.0 and PostgreSQL. A date failed if it reached its cast through `ARRAY[?]`, `coalesce`, `CASE` or an aggregate. Any such operand is now mended as the query runs.
The plan alone was not enough, since it lacks a cast in `FROM unnest(...)`, so written casts are also taken from the syntax tree. The test is `PostgresPortIT#aDateReachesItsCastThroughAListOrAnExpression`.
A date still needs its own cast inside a struct or a list of lists, and in `INSERT ... SELECT ARRAY[?]`, which PostgreSQL refuses too.
