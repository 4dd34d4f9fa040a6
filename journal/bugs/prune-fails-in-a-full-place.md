# `backup prune` failed in a full place

**Found by** a model that reviewed earlier fixes, and first shown by a test that was expected to fail.

**How it showed.** The command that should make room failed with "No space left on device".

**Cause.** There were three. A prune rewrote all of a shard's partly needed packs before it deleted any pack. Its lock needed a free block. And a write that had failed left its draft behind, which held the disk's last blocks.

**Fix.** A prune first deletes the packs that no backup needs, in all shards. It then rewrites the others, and deletes each as soon as its successor is durable. A failed write removes its draft.
In a directory that takes no more bytes, a lock is an empty file, whose date is the end of the lease. Release 0.4.0 takes such a file for an ended lock and removes it. The prune looks for its file before each deletion, so it then stops.

**Cost.** The indexes of a shard that has packs to rewrite are read once more.

**What remains.** A bucket or a file system that refuses even an empty file still refuses the prune, since deleting without a lock could ruin a running backup. If the deletions free too little for four rewrites, the prune fails after them.

**Tests.** `BackupPruningTest#aFullPlaceFirstLosesThePacksThatNoBackupNeeds`, `#eachRewrittenPackMakesRoomForTheNext` and `#aPruneThatCanWriteNoByteStillLocksThePlace` all failed before.
