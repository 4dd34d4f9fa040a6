# Adding a node freed no space on full disks of small files

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Three nodes were filled with posted files of 200 KiB, and a fourth was added. Its share moved, but the old nodes' free space stayed as it was, and uploads went on getting 429.

**Cause.** Small objects lie in packs. Giving away a share left a quarter of each pack as garbage, and compaction waited for half, or for the pack to be a day old, even on a full disk.

**Fix.** With less than twice `store.reserved-bytes` free, a pack is rewritten once a hundredth of it is garbage. It starts before the disk is full, so that uploads are not refused again while garbage is left.
Moving part of a pack takes space and frees none. Such a disk therefore begins a pack only if every object in it can be read and the free space is twice their size, and it deletes each pack before it begins the next.

**Cost.** A nearly full disk may move a hundred bytes for each that it frees, and reads a pack twice to move it. The effect on the latency of uploads was not measured.
One node that joins a cluster of over a hundred leaves too little garbage to count, until the packs are `store.erase-seconds` old.

**Tests.** `DiskUseTest#aDiskThatIsFullOrNearlySoGivesBackALittleGarbageToo` failed before the fix. `PowerLossTest#aFullDiskMovesNothingOutOfAPackThatItCannotEmpty` covers the guard against damaged packs. No test covers a disk with less room than a pack needs.
