# A posted string in a JSON column cannot be copied

**Found by** an independent tester (a model), on the fixes to SQL.

**How it showed.** A post stored the string `"hello"` in a JSON column as `hello`. `INSERT INTO archive FROM events`, between
like tables, then got 400.

**Cause.** Ingest sees a string column and stores a string without its quotes. `SqlTypes.asDeclared` casts each new value to
JSON, which that text is not.

**Fix.** Ingest treats what SQL declared as JSON like a column with the comment `JSON`, at any depth, through the same `DeclaredTypes` that SQL uses.
No release has written such a declaration, so no earlier table changes.

**Cost.** A CSV cell for such a column must be JSON. A whole Parquet file's text is still stored as it is.

**Test.** `NamesAndNestedTypesIT#aPostedStringInAJsonColumnCanBeCopied`.
