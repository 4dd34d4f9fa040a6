# A posted string in a JSON column cannot be copied

**Found by** an independent tester (a model), on the fixes to SQL.

**How it showed.** A post stored the string `"hello"` in a JSON column as `hello`. `INSERT INTO archive FROM events`, between
like tables, then got 400.

**Cause.** Ingest sees a string column and stores a string without its quotes. `SqlTypes.asDeclared` casts each new value to
JSON, which that text is not.

**Still open.** No fix was tried, for lack of time. Ingest would have to heed the declared type, which changes what posts store.

**Test.** `SqlCornersIT#aPostedStringInAJsonColumnCanBeCopied`, which is expected to fail.
