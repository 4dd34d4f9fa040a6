# A column that pandas saved as its index was lost

**Found by** an independent tester (a model).

**How it showed.** `df.set_index("id").to_parquet(...)` with evenly spaced ids was loaded with no `id`, or with nulls in it, and with no error.

**Cause.** pandas keeps such an index only in a note in the footer. `import`, `ingest` and posted files read no notes.

**Fix.** All three ask `WriterNotes`, which refuses a named range that is not also a column, and says how to save it. Making the column from the range was not tried: a program that filters the rows keeps the note, which is then wrong.

**Cost.** Such files are refused, and each post with a note of pandas or Spark parses it. Not timed.

**Test.** `test_files_transfer.py#test_no_value_loses_the_note_that_it_depends_on` tries all three ways in.
