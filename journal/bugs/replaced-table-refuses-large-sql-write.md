# A replaced table refuses a large write by SQL

**Found by** an independent tester (a model), on the fixes.

**How it showed.** A table was replaced with `(id BIGINT, tags VARCHAR[] NOT NULL)`. An `INSERT` of 120,000 rows of 700 bytes, one of them with an empty list, then failed with
"too large to be searched for nulls; write smaller files". The same statement landed in a table that had never been replaced. SQL's user cannot choose the size of its pages.

**Cause.** The [search for nulls](file-of-a-former-type.md) also runs on SQL's own files. DuckDB stores every column as optional, and counts an empty list as a null, so
`RequiredValues` must read the column. It refuses a page of over 64 MiB, and DuckDB writes larger ones.

**Fix.** The levels come first in a page, so a large Zstandard page is now unpacked only that far, and `ChunkWindow` fetches a column in parts and passes over the rest.
A run of equal levels counts as one against the limit of 500 million. SQL's files are still searched, because a replacement may overtake the statement.

**What remains.** The search still stops at 2 GiB read, 500 million stored levels or a footer of 4 MiB. SQL aims at files of 128 MiB, but a partitioned write has no such aim. No write was tried at those limits.

**Test.** `NamesAndNestedTypesIT#aReplacedTableTakesALargeInsertIntoARequiredList`, whose first insert failed before. It now also inserts values that compress badly, updates and deletes.
