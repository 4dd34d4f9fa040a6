# After a full disk, the store's index waited on the wall clock

**Found by** [a reading of RocksDB's timed waits](../design/wall-clock-waits.md) (by a model).

**How it showed.** A throwaway program wrote to the index under torture's library, which made the disk full for 3 s, with the clock right or four days ahead. Under that library a clock that is ahead acts on a timed
wait as a step backwards does on a real machine. These are the times from the disk's having room to the next write that succeeded, of one run each.

| | right clock | stepped clock |
|---|---|---|
| the last release | 2.0 s | none in 25 s |
| now | 0.13 s | 0.14 s |

Our first version of the program never got a write to fail on the new code. The library counts a deleted file as room, and opening the database deletes some, so the program must keep taking that room away.

**Cause.** Only RocksDB's own retry ended the refusal of writes, and it sleeps until a time on the wall clock.

**Fix.** None was needed beyond [opening the index anew after a failed write](index-unwritable-after-one-error.md), which also wakes that retry. By the code, a replica's rows are likewise reopened on the node's own timer.

**Test.** `DatabaseTest` shows the reopening, after another kind of failure. No test of the build joins a full disk with a stepped clock.
