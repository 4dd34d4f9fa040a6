# A folder's value was changed to fit, or refused though it fitted

**Found by** an independent tester (a model).

**How it showed.** `zip=02134` became 2134 and `7d` became 7. Folders of a UUID or `inf` were refused, and a NaN jammed the import.

**Cause.** Java's lenient parsers read the names, and Iceberg cannot read the NaN that it writes in JSON.

**Fix.** Floats are read by the rules for events, codes are refused, and the import's log reads NaN and infinity itself.

**Cost.** A padded folder such as `day=001` no longer goes into a column of numbers.

**Test.** `test_files_transfer.py#test_a_folders_number_is_kept_exactly_or_refused`. No test has a folder of a UUID.
