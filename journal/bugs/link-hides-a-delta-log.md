# A link hid a Delta table's log from import

**Found by** an independent tester (a model).

**How it showed.** A folder that held a symbolic link to a partition of a Delta table was imported, files of deleted rows included.

**Cause.** The search for a log went up only from the source's own path.

**Fix.** It also goes up from wherever a link leads.

**Cost.** Each local file's real path is looked up once.

**Test.** `test_files_transfer.py#test_so_is_a_folder_that_links_to_one`.
