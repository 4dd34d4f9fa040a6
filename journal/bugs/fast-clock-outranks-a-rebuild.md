# A node whose clock had been ahead undid a rebuild

**Found by** a review of the known issues (by a model), after one failure of `LastCopyTest`.

**How it showed.** A node deleted an object while its clock was an hour ahead, and then missed a rebuild that kept the object. When it returned, its tombstone deleted the object again.

**Cause.** [The earlier fix](tombstones-after-rebuild.md) raised the kept writes to a ballot ten seconds ahead, and ballots follow the clocks. The same comparison decided which of the returning node's writes might be last copies, and its cursors could be ahead of the rebuilt feeds too.

**Fix.** A rebuild begins a generation. An answer of an earlier generation makes no quorum with one of a later, and nobody recovers from such a node. The node holds its rows against its partners', drops those that would undo something, forgets its cursors, and only then enters the generation. All its remaining writes count as possible last copies.
We considered putting the generation into every vote. Feeds, purges and relayed writes all compare ballots, so that would have changed far more.

**What remains.** A write that replaced a kept one is dropped only if a quorum of the others answers when the node returns. A vouch begins no generation.

**Cost.** A disk that missed a rebuild reads its whole index before it counts, and its partners' feeds from their start. That was not timed.

**Test.** `LastCopyTest#soDoesOneWhoseClockWasAhead` failed in both its cases without the fix.
