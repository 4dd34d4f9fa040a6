# Early dates of Spark 2.4.5 were still shifted

**Found by** an independent tester (a model).

**How it showed.** 1500-06-01 was imported as 1500-06-11.

**Cause.** Our fix went by the note of Spark's version, and its test wrote that note by itself. The tester ran the real release, which writes none.

**Fix.** A file with Spark's schema and no version has the old calendar. So has one with Hive's note `writer.date.proleptic=false`, which we tried only as pyarrow writes it.

**Cost.** Such a file is refused if it has an early date.

**Test.** A new case of `test_files_transfer.py#test_nor_does_one_with_a_rarer_note` failed before the fix.
