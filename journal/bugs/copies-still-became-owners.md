# Copies could still become the bucket's owners

**Found by** an independent tester (a model), who tried to break [an earlier fix](trial-copy-deletes-live-files.md).

**How it showed.** Live files were deleted by a copy that had gained new nodes, by a copy of 0.4.0's directories that `rsync` had refreshed, and by a former owner whose node had another name.

**Cause.** A node judged only by its own mark, and by the partners that it heard just then. A disk of 0.4.0 was judged by a file that `rsync` never rewrites.

**Fix.** A node becomes the first owner only if the place has no mark at all, and either has no files or the node's disk is from 0.4.0. In that last case the cluster keeps all the files that it does not know, as after a takeover. A disk of 0.4.0 also counts as a copy if its latest redo file was born after its last change. A takeover overwrites every other mark.

**What remains.** A volume snapshot of 0.4.0 looks exactly like an upgrade in place, and a drop in it deletes the shared files. Asking every upgraded cluster for a code would close that, but would stop its moves and erasures until an operator acted.

**What it costs.** After an upgrade from 0.4.0, strays stay until the operator gives up on them.

**Test.** `BucketOwnershipTest#newDisksClaimNoPlaceThatOtherNodesHaveUsed`. `DirectoryOriginTest` showed it too, and has since been removed.
