# PyIceberg showed a deleted row of a NaN partition

**Open.** There is no fix, and no test in the build.

**Found by** `RandomTablesIT#chosenSeeds`, with seed 420159.

**How it showed.** A table was partitioned by the identity of a float. One commit deleted two rows by position, one in the partition 2.5 and one in the partition NaN.
PyIceberg still returned the second. SQL, the Java client and our own listings were right.

**Likely cause.** PyIceberg finds a partition's delete files in a dictionary whose key has the partition's values, and in Python one NaN does not equal another. We read that in its source, and have not confirmed it by experiment.
It also indexes delete files by their one data file, if their entries name it. So a fix on our side may be possible for such files.

**A second seed of that run,** 420274, made PyIceberg fail loudly with "unpack requires a buffer of 8 bytes". A column had been widened from `int` to `long`, and older snapshots restored.
PyIceberg was evaluating an `IN` filter against bounds. We have not found out which bounds had four bytes, or whether we could have written them wider.
