# Early dates in Spark's old calendar shifted

**Found by** an independent tester (a model).

**How it showed.** 0001-01-01, which Spark wrote in its mode `LEGACY`, was loaded as 0000-12-30.

**Cause.** Only a note in the footer says that the days are counted by the Julian calendar.

**Fix.** `ValueRules` refuses such a file's dates before 1582-10-15 and times before 1900. It looks at values and not at bounds, since `INT96` has none. Converting was not tried, as it needs the writer's zone rules.

**Cost.** Such a file is decoded even under `trust-footer`, and `ingest` reads it twice. Not timed.

**Test.** `test_files_transfer.py#test_no_value_loses_the_note_that_it_depends_on` tries all three ways in, and `#test_notes_that_change_no_value_do_no_harm` loads a later date.
