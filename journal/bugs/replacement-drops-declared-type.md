# Replacing a table by its own rows dropped a declared type

**Found by** an independent tester (a model), on the fixes to SQL. The fix that marks `JSON` columns with a comment had caused it.

**How it showed.** `CREATE OR REPLACE TABLE t AS FROM t` on a table with a `JSON` column counted as a change of columns, and so never landed beside ingest. On a quiet table it landed, and later structs were stored as display text.

**Cause.** A scan gives such a column as plain text, so the new definition lacked the comment.

**Fix.** A replacement that reads its own table keeps the declaration of a column whose name and stored type are unchanged. One that reads only other tables does not.

**Cost.** Such a replacement cannot turn a `JSON` column into text under the same name. Removing the comment does that.

**Test.** `SqlDialectIT#aTableThatIsReplacedByItsOwnRowsKeepsItsDeclaredTypes`.
