# Texts were misread as dates and times in four more ways

**Found by** an independent tester (a model). The three forms that dropped PM were a known issue.

**How it showed.** `3/4/27` was stored as 27 April of the year 3, by `COPY`, `INSERT` and casts. `INSERT` stored `0044-03-15 12:00:00 BC` in AD 44.
`12:00 BST` became 06:00 UTC, and July's `PST` or `CET` was an hour off. `from_json` dropped PM if its structure was computed, and so did it and `cast_to_type` as methods.

**Cause.** DuckDB takes the first number for the year, and any word behind the time for a zone. It reads abbreviations as Java's old aliases, in which BST is Bangladesh.
Our guard of AM and PM found its casts by their spelling, and none guarded a cast to `DATE`.

**Fix.** `TextCasts` has one check for each kind of target: dates, plain times, and zoned times. Every route uses them.

| route | how it is found |
|---|---|
| a written cast | It is a `Meeting`, so the probe tells whether its operand is text. `ts::DATE` is left as it is. |
| a constant | by the syntax tree if its cast is written, and otherwise by the plan |
| a comparison, a default or a recursive row | as before, by the probe |
| a value for a column, also from `COPY` or a batch | by the column's type |
| `from_json` | DuckDB spells out the structure's type, so `TIMESTAMP (3)`, `DATE ARRAY` and a computed structure need no rule of ours |
| `AT (TIMESTAMP => ...)` | as a written cast |

A plain text that would be misread is replaced by one that no cast takes and that gives the reason. So `TRY_CAST` gives NULL, and `coalesce(TRY_CAST(...), try_strptime(...))` works.
PST, CST, WET, BST, CET, MET and EET get PostgreSQL's offsets in a cast of a plain text and in `strptime`. They are refused elsewhere, as the other aliases are everywhere.
In `AT TIME ZONE 'CET'`, some mean the offset and others the region, so we do not choose.

**Options that we left.** Wrapping every cast to `DATE` by its spelling would rewrite `GROUP BY ts::DATE`, the commonest query of all.
A cast function of our own in the child would have to parse every date in Java. Reading `3/4/27` as PostgreSQL does would be a guess between March and April.

**Cost.** A query that casts a column to a date or a plain time is planned once more, unless it reads one table and the column is no text. A text is searched before it is cast, seven times for a zoned time. Neither was timed.

**Tests.** `SqlHalfDaysIT`, in `aDateIsRefusedIfItsYearOrItsEraWouldChange`, `aZoneMeansWhatItDoesInPostgresOrIsRefused` and five new lines of its queries.
