# PyIceberg stored rows twice if a partition column had both zeros

**Found by** an independent tester (a model), on the clients and connectors. Our random tests knew the fault and left the case out, but nothing protected users from it.

**How it showed.** PyIceberg appended three rows, whose partition values were 0.0, -0.0 and 1.0. The table then had five.

**Cause.** PyIceberg groups the rows with the two zeros apart, and then selects each group with `=`, for which they are equal.

**Fix.** The commit shows it: one append has files in two partitions that differ only in the sign of a zero. Such a commit of PyIceberg's gets 400, with a way around it, and changes nothing.
The rewrite that a `delete` makes is no append, and may have both partitions.

**Cost.** A hand-made append of PyIceberg's with rightful files in both partitions is refused too, and must be split in two. Rows that were doubled before stay so.

**Tests.** `test_pyiceberg_zeros.py` covers the refusal, and the writes that must still land. We saw the bug without the fix by the tester's script, and did not run that test without it.
