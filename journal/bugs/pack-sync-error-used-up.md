# A large batch could be acknowledged unsynced

An independent tester (a model), on the store, suspected it from the code.

A batch with over 256 KiB of small objects syncs their pack and leaves the bytes out of the redo log. The background job syncs the same pack. Linux gives a write-back
error to the first sync that asks, and not to a descriptor that is opened later. So the job could get the batch's error, and the batch's own sync then succeeded with its bytes lost.

Syncs of packs now take turns, and a large batch fails if any of them failed since it began. The turns matter: without them the job could have the error and not yet have said so.
A large batch may wait for one sync more, which was not measured.

`PowerLossTest#aLargeBatchIsNotAcknowledgedIfAnotherSyncHeardOfItsLostBytes` shows it, with a disk that reports an error once. We did not show it on a real kernel.
