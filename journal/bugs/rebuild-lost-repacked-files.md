# A rebuild lost small posted files that had been repacked

**Found by** an independent tester (a model), who asked what an old copy of a shard believes about packs. No release had the bug.

**How it showed.** Five posted files shared a pack when a copy of the shard was saved. One was then removed and collected, and the other four moved to a new pack.
After a rebuild from that copy, all five gave `NoSuchKey`, although four had never been removed.

**Cause.** Only the shard's row said where a file lay. The old row named a pack that had been deleted. The new pack had a random name and no index, so nothing could find it, and a sweep deleted it as an orphan.

**Fix.** A pack that replaces another is named after its files' first pack, and ends with an index. Whoever misses a pack lists that prefix and offers what it finds to the shard.
The shard takes the offer only if its row still names the missing pack, so two offers do no harm. Reads, `check`, backups and the packer do this for the packs that they miss.
A sweep does it for all of a table's packs before it raises its fence. A recovered pack keeps the old row's deadline for repacking, so erasure is not put off.
First packs are unchanged, since a shard that does not know of one still has its files in the buffer, or never had their commits.

**What we chose against.**
- Keeping old packs would break the promise of erasure, because a surviving copy can be of any age.
- Writing the new pack under the old name needs a delete before the put, since objects are written once. A crash between the two would lose the files.
- Recovering only in a sweep, as first planned, would leave the files unreadable until one came. Meanwhile `check` would name them, and the runbook says to remove what it names.

**What it costs.** Each sweep reads the table's pack rows once more, and looks each pack up in the store. That was not timed.

**What remains.** A file that was collected after the copy was made is gone, as an uploaded one would be. `check` names it, but a backup does not, since it looks only for packs.
If all of a pack's files are collected before anything has missed it, its replacement stays until the table's next sweep, like the files of lost commits. The runbook's `check` prevents that.

**A hole in the first fix.** A review found that a reader could offer a new pack before the worker that had made it reported it, if the old pack vanished just then. The worker's report then looked too late,
and doomed the pack that was in use. The shard now ignores the report of a pack that it knows. `WriteBufferTest#aPackThatAReaderFindsBeforeItsWorkerReportsItIsKept` failed before that.

**Tests.** `WriteBufferTest#aRebuildKeepsFilesThatWereRepackedSinceItsCopy` covers one to three repacks, with a read, an audit or a sweep coming first. The three tests after it cover many packs,
erasure and two readers at once. All eight cases failed before the fix.
The simulation requires that packs end up with exactly the bytes of the files that are needed, so the index made it fail. It now leaves the index out of that sum.
