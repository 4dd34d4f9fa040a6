# A batch stored other values than single INSERTs

**Found by** an independent tester (a model).

**How it showed.** In a column of text, the JSON parameters `"42"` and `null` became `42` and NULL in a batch alone. A float of four bytes in a `DOUBLE` differed too.

**Cause.** `StagedInsert` unwrapped JSON as `INSERT ... SELECT` does, where `VALUES` does not. And the port read its own staged statement as a client's, in which `FLOAT` has eight bytes.

**Fix.** It no longer unwraps, and it writes `REAL`. A text that is cast to text also no longer falls out of its batch for looking like a time.

**Cost.** None.

**Test.** `test_round_trips.py#test_a_batch_stores_what_single_inserts_do`.
