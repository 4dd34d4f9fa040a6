# A blank cell changed the order of a new table's columns

**Found by** a tester (a model).

**How it showed.** Two files with the header `id,origin,destination` made tables in two orders, because one had no origin in its first row. `INSERT ... SELECT *` then swapped the two cities.

**Cause.** A column was placed when its first value appeared. A null in JSON did the same, and a column that was blank in all of the first request, such as the first 4 MB of a large file, went to the end later.

**Fix.** New columns go in the order in which the request first names them. If the request that makes a table has a field with no value, the table keeps the order in a property, and the column goes to its place when it comes.

**Options that we dropped.**
- Making a blank column at once needs a type. Text would [turn later numbers into text](one-bad-number-makes-text.md), and refusing would turn away most exports.
- Placing every new column by its header needs no property. But a sender's new field would then shift the columns of a table that was made in SQL, under readers that go by position.

**What is left.** Two tables that each still lack a different column have equally many, so a `UNION` by position pairs the wrong ones. So it is for any two tables with different columns.

**Tests.** `NewColumnsTest#newColumnsKeepThePostsOrderThoughOneStartsWithNoValue` and `#aFieldThatHadNoValueWhenItsTableWasMadeTakesItsPlaceLater`.
