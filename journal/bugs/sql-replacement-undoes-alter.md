# A replacement undid a change of columns, and a lost creation reported rows

**Found by** an independent tester (a model), with a record of clients' requests.

**How it showed.** `CREATE OR REPLACE TABLE t ... AS FROM t` brought back a column that had been dropped while it ran, values
and all, and lost one that had been added. A `CREATE TABLE IF NOT EXISTS ... AS` that lost its race finished with the count
of rows that it never wrote.

**Cause.** A replacement that reads its table checked that the head was the one that it had read, but a change of columns
makes no snapshot. Iceberg's builder also leaves out of a commit a schema or spec that is current already, and asserts
neither for a replacement. The count was taken from the saved change, whatever became of it.

**Fix.** It starts over unless the table has the columns that it read too. Every replacement sets its schema, spec and
order, and asserts the schema that it was built on. Asserting all and setting none was the first try, but the catalog knows the
replacement of a table that never had a row by exactly that shape, which is also why those had been refused with 400. On such a table the
schema is not asserted, so a rename or drop of a column in the instant of the commit can still be undone; no row is at stake. A tolerated refusal counts no rows.

**Cost.** A replacement needs another proposal when a column is added at that moment.

**Test.** `SqlRerunsIT#aReplacementThatReadsItsTableUndoesNoChangeOfColumns`,
`#aReplacementBringsItsOwnPartitioningWhateverWasSetMeanwhile` and `#aCreationThatYieldsCountsNoRows`;
`SqlDialectIT#aTableThatNeverHadARowIsReplacedAsAnyOther`.
