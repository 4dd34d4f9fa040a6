# A node with no free byte could not start

**Found by** a review of the manual (by a model), which warned against such a restart.

**How it showed.** On an ext4 image that was filled to its last block, the node ended with "cannot open the store's index", and none of its replicas opened.

**Cause.** RocksDB writes a new manifest whenever it opens.

**Fix.** The shared log keeps one spare segment of 32 MiB ready. A start with under 8 MiB free deletes it, and it is made again once the disk has room. On the same image the node then served a table's head, and took
a commit once space was freed. The first two tries of that check failed because `mkfs.ext4 -d` had made the spare sparse, so a copy of a directory may lack this room. So does a disk on which another program takes every freed block.

**Cost.** None while the disk has room.

**Why the node also keeps [a ballast](no-start-on-full-disk.md).** We looked at dropping one of the two, and neither covers the other. The spare lies on the log's filesystem, which may be a mount of its own, and is made again
while the node runs. The ballast is allocated anew at each start, so it holds real room in a copied directory, where the spare may be sparse.

**Test.** `FullDiskTest#nodesThatStartWithNoFreeByteServeReads`.
