# A long interval came back negative, and a collation was dropped

**Found by** two independent testers (models), on the clients and on SQL.

**How it showed.** A sum of three million hours was returned as a negative interval. `CREATE TABLE AS SELECT s COLLATE
NOCASE` made a table that compared by case, with no word.

**Cause.** Arrow counts an interval's time in nanoseconds, and DuckDB's export lets that overflow at 292 years. DuckDB's
`DESCRIBE`, which gives a new table its types, does not show collations.

**Fix.** Such an interval's whole days move to its count of days, which DuckDB takes for equal. Inside a list or struct it is
refused. A new table's columns are first made as an empty table of DuckDB's, whose definition shows a collation, and that is
refused, as it is in a list of columns.

**Cost.** `CREATE TABLE AS` binds its query once more. One that selects a collated column must end it with `COLLATE C`.

**Test.** `SqlDialectIT#aLongIntervalKeepsItsLength` and `#aCollationIsNotDroppedInSilence`.

The tester's script wanted the text `PT3000000H`, and gets `P125000D`. That is the same length, and Arrow has no way to hold the first.
