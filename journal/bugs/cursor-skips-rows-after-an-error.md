# A cursor skipped rows after an error

**Found by** an independent tester (a model).

**How it showed.** A `FETCH` was refused for lack of memory. The reader went on, and the cursor ended normally without a page of its rows.

**Cause.** The page was taken before its memory was reserved, and nothing marked the cursor as failed.

**Fix.** Any error while rows are taken or sent closes the cursor, and later fetches fail.

**Cost.** The client must run the query again.

**Test.** `test_postgres.py#test_a_cursor_gives_no_rows_after_a_failed_fetch`.
