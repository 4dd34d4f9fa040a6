# PyIceberg filtered a posted file with narrower types wrongly

**Found by** an independent tester (a model), on the clients.

**How it showed.** A pyarrow file with field ids, an `int32` for a `long` and a `float32` for a `double` was stored as it was. PyIceberg then returned
the NULL row for `x < 5000000000`, and missed 0.1f for `f > 0.1`. With a decimal of fewer digits than its column, its scan failed on a longer constant. SQL was right.

**Cause.** PyIceberg binds a filter to each file's own types. The test for keeping a posted file asked only whether each column reads as the table's type.

**Fix.** Such a file is rewritten in the table's types. The exception is a file that Java wrote and whose footer is vouched for. The Java client's `append` sends
those until it has seen a widening, and the limits of a rewrite could refuse one. Commits of files that writers store themselves are unchanged.

**What remains.** The files from before a column was widened mislead PyIceberg in the same way, with no server, until they are rewritten. The manual now says so.
Files that were kept earlier are not examined again.

**Cost.** Such a file takes the slower way in, and has the limits of a decoded file. Not timed.

**Tests.** `test_files.py#test_a_file_with_a_narrower_type_is_rewritten_and_so_filtered_right` failed in all six cases before the fix.
`PostedFilesIT.theFileOfAClientThatHasNotSeenAWideningIsStillKept` guards the exception. `test_pyiceberg_faults.py` shows PyIceberg's own fault in its three tests of an `older_file`.
