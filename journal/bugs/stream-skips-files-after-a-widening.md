# A stream skipped some files and repeated others after a widening

**Found by** an independent tester (a model), on the clients and connectors.

**How it showed.** A Spark stream with a limit of files for each batch was part way through a snapshot of 12 partitions, one of them NULL. Another column was widened.
The stream then delivered one row twice and another never, with no error. The same happened to a stream that was stopped for the upgrade from 0.2.0.

**Cause.** A stream's offset is a position among the data files that a snapshot added. A widening or an upgrade renders the snapshot again, and the order was not fixed.
Since [null partitions are kept apart](delete-took-the-null-partition.md), a tail listed those manifests as they first appeared, and a stored list in the order of a hash map.
Our test found an older case with no nulls. A snapshot that overflowed a manifest listed the later one first, and where it overflowed depended on the list that it was built on.

**Fix.** `AdditionOrder` gives both renderers the order of the commit, which is also what 0.2.0 showed for an ordinary snapshot. A manifest ends wherever the next file belongs on another shelf.
After 128 such cuts the remaining files go by shelf, so that a snapshot cannot need a manifest for each file. That order, too, depends only on the commit.
A manifest that also has older files must come last, so a stored list shares one only if the snapshot added a single data file. Lists are noted under a new name.

**What it cannot cover.** 0.2.0 had no fixed order for a snapshot that added files of several specs, or that overflowed a manifest (8,192 files or 8 MiB, older files included).
And a snapshot of over 128 cuts now has another order than it had there. A stream must finish such a snapshot before the upgrade.

**Cost.** A snapshot that mixes null partitions with others has up to 128 more manifests, until a later rendering merges them. A stored list often has one more. We did not time that.

**Tests.** All six cases of `StreamingReadTest#aSnapshotsFilesKeepTheOrderOfItsCommitWhenAColumnIsWidened` failed without the fix. `#filesThatKeepChangingShelvesHaveOneOrderTooAndFewManifests` guards the limit.
The tester's scripts then gave each row once, with Spark on a cluster, also across an upgrade from the real 0.2.0.

**Still open.** The same script shows that an engine which loaded a table before that upgrade cannot read the unstored manifests that 0.2.0 had listed. It fails loudly, and must load the table again.
Serving them would mean keeping 0.2.0's renderer byte for byte. That has no test.
