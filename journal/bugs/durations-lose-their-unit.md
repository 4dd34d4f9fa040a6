# Durations became bare numbers

**Found by** an independent tester (a model).

**How it showed.** Five seconds in three files were imported into one column as 5, 5000000 and 5000000000.

**Cause.** Parquet stores a duration as a plain integer, and only the note of Arrow, pandas or Spark has its unit.

**Fix.** `WriterNotes` refuses durations, intervals, periods and 128-bit integers at any depth.

**Cost.** Such a column must be converted first. Not timed.

**Test.** `test_files_transfer.py#test_no_value_loses_the_note_that_it_depends_on` tries all three ways in, and `#test_nor_does_one_with_a_rarer_note` has the other notes. No test has 128-bit integers.
