# Importing a partition of Delta Lake revived deleted rows

**Found by** an independent tester (a model).

**How it showed.** A partition with the ids 1 and 3 gave 1, 1, 2, 3 and 3.

**Cause.** The log was sought only below the source.

**Fix.** It is sought in each folder above too. Keys that may not list such a folder in S3 still cannot see it; refusing them would stop every import with keys for one prefix.

**Cost.** Three listings for each level of the path. Not timed.

**Test.** `test_files_transfer.py#test_a_partition_of_a_table_with_a_log_is_refused`.
