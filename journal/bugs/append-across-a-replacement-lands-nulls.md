# An append across a replacement still lands NULLs

**Found by** an independent tester (a model).

**How it showed.** A Flink job that writes Avro ran across a `CREATE OR REPLACE` that renamed a column. Its commit was acknowledged, and Spark read NULL there. A Parquet file without field ids did the same, and so did any file across a restore that undid a replacement.

**Cause.** [The first fix](import-beside-a-replacement-lands-nulls.md) looked only at the ids in Parquet footers, and a restore did not note the columns that it ends. Avro and ORC files missed the other checks of names too: that for a name which has passed to another column, and that for a column which a rebuild forgot.

**Fix.** All three formats now go through one check of names. A column without an id is judged by its name. A restore that brings back earlier columns counts as a replacement. Erasure's own copies are exempt, since restores can revive a file that has such a column. That was the tester's lead, and we did not reproduce it.

**Cost.** A commit to a table with such a past reads the schema of each Avro or ORC file. Encrypted files cannot be read, and are not checked.

**Test.** `FormerTypesTest#aFileOfAnyFormatIsRefusedIfAReplacementOrItsUndoingEndedItsColumn` failed before.
