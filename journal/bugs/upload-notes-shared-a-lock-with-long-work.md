# Network threads shared a lock with engines' commits

**Found** by a developer (a model), by reading, while looking for what a burst of engines costs. No stall was traced to it.

**Cause.** The S3 port's network threads note each upload of an engine for its commit. The notes lay in a cache with one lock, which the commit takes on a thread of low priority.
Such a thread [can lose its core for 88 ms](../design/priorities.md), and the network thread's other connections would have waited with it.

**Fix.** `NoteBox` has two concurrent maps, and forgets the older as a whole, so it needs no lock over all notes.

**Cost.** When notes are left untaken, as few as half as many fit. A commit that misses one asks the store.

**Test.** `NoteBoxTest` checks its bounds. No test shows the wait itself.
