# Dropped sources filled a table's offsets

**Found by** an independent tester (a model).

**How it showed.** With a landing table that was made anew for each load, load 106 and all later ones failed.

**Cause.** Offsets are kept by UUID in 4,096 characters, and none was ever removed.

**Fix.** When a commit's offsets are too long, its node leaves out the sources that no longer exist. The statement does not do that itself, since its grants may hide a living source.

**Cost.** About a hundred look-ups, once in a hundred such loads.

**Test.** `NewRowsIT#sourcesThatAreGoneMakeRoomAmongTheOffsets`.
