# A table that was loaded before the upgrade lost its unstored manifests

**Found by** an independent tester (a model), on the clients, with the same script as [the stream that skipped files](stream-skips-files-after-a-widening.md).

**How it showed.** A manifest that 0.2.0 had listed was 404 after the upgrade. A PyIceberg append that had begun before it got 400, and changed nothing.

**Cause.** The manifests of small appends are not stored, but rendered when they are read. This release renders them differently, and looks only at its own notes of what was listed.

**A wrong guess.** We thought that serving those names would need all of 0.2.0's renderer. For most files it differs only in showing unknown column sizes as null.

**Fix.** If a name is not among the present list's, the node looks for 0.2.0's note of that snapshot, and renders its files with one manifest for each shelf and with null sizes.
A name holds a hash of its bytes, so the result is served only if it is exactly what was listed. Commits read manifests in the same way.

**What still fails.** A manifest whose bytes today's rules would not give stays missing, and its job must be run again. That is one with a null partition among others, or with statistics that are
now hidden, such as the bounds of a float in a file from SQL or PyIceberg. We could render those too, and chose not to. An engine keeps a loaded list until its table changes, and a `DELETE` through such
a manifest [loses the null partition](delete-took-the-null-partition.md) or the NaNs. Safe content under the old name would have another length than the engine's list says.

**Cost.** A request for a manifest that the present list lacks costs one more query of the catalog. Those of 0.2.0 are rendered for each request, from at most 16 files. Not timed.

**Tests.** `FormerTailsTest` has the names that 0.2.0's code gave for its commits. Its first case failed before the fix, and `#exceptOneThatHasANullPartitionAmongOthers` shows what still fails.
We also upgraded a real cluster of 0.2.0 under PyIceberg. It read the manifests that it held and committed the append that it had begun, on tables with and without partitions and a stored base,
whose files came from events, SQL and PyIceberg. Both failed on the tables with a null partition or such a float, and changed nothing. Spark was not run across the upgrade.
