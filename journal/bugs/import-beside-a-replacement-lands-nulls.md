# An import beside CREATE OR REPLACE succeeded, and its values were NULL

**Found by** an independent tester (a model).

**How it showed.** While `import` uploaded, another client replaced the table with one that called a column otherwise. The import exited with 0, and that column was NULL in all its 1,600,000 rows.

**Cause.** The commit did not say which schema its files were written for, and the server takes ids that it no longer has for dropped columns. The Java client's `append` had the same gap if its rows made more than one small file.

**Fix.** Both now commit on a schema that still has all their columns, and are refused if there is none. Refreshing the handle to find that schema would have changed it under a caller's next rows, so the check leaves it alone. We did not put the rule in the server, which cannot tell a replaced column from a dropped one, and must let a streaming engine outlive a drop.

**Cost.** A plain `DROP COLUMN` during such a write now refuses it too. Each large append of a handle with an old schema takes two more requests. Engines' appends, and commits that a program builds without `onSchema`, land as they do in any Iceberg catalog.

**Test.** `CommandOutcomesIT#anImportIsRefusedIfItsColumnsWereReplacedMeanwhile` and `JavaClientIT#anAppendOfSeveralFilesOutlivesOtherChangesButNotTheLossOfItsColumns` failed before.

**What a tester then found.** An import failed with 409 if posted events added a column just before its commit. It now sends the same files again on the newer schema.

**The server's rule after all.** That left the same loss to every engine. The server could not tell only because nobody had recorded it, so a replacement now notes the ids that it ends, up to 10,000, and a commit refuses a Parquet file that has one.
Footers were already read for most replaced tables. A streaming job now stops if a replacement removes a column that it writes. Avro and ORC files, and files with no ids, are not checked. The test in `JavaClientIT` now also sends a bare commit.

A tester then found that a posted file with such an id got 429 for ever, since a post blames a refused commit on itself. Posts now check the ids first, and get 400. The same test has that case.
[A later fix](append-across-a-replacement-lands-nulls.md) covers the other files, and restores.
