# A node with a bad disk was never out of the store

Found by an independent tester (a model), on the store.

One node's disk had hung for 30 s, and a second node rebooted. That one never finished recovering, so uploads and recent reads failed with two sound nodes up, and no stoppage was reported.

The roll call is answered from memory, so the node with the bad disk counted as present. The others made no pact, and the recovery waited for its fence, which waited for its disk.

`DiskHealth` now gives the age of a disk's oldest unfinished I/O. Failed work stays unfinished until a retry succeeds, and a probe writes twice a second, so hangs and errors look alike even on an idle node. From 2 s on, the node says so in the
roll call. It is then kept out after 9 s, as a paused one is, and is no witness; if it is needed, the stoppage names it.

We considered having it simply not answer. But when all three disks are full, each node would then report the others as silent, while reads still work.

The probe costs two small syncs a second. And a node that is out makes no majority, so if a second node dies, reads stop, where a failing disk could still have answered for older objects.

`LastCopyTest#aNodeWhoseDiskFailsIsKeptOutSoThatAnotherCanReboot` and `DiskHealthTest` show it.
