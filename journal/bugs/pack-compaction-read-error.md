# One read error made the store's compaction delete a copy

Found by a review of the code (by a model).

When compaction could not read an object, it cleared the row's location and then deleted the pack. The error may pass, and the copy may be the last one, or hold
the only good version of a block. Bytes that were read with a wrong checksum were moved as they were, so a fault in reading became permanent too.

Now only an intact object is moved. Any other is noted as damaged and stays, with its pack, until a refill has replaced it or a later pass can read it.

The cost is that an object with no good copy anywhere keeps its pack, and the deleted bytes in it, until it is deleted or uploaded again.

`PowerLossTest#compactionKeepsTheOnlyCopyOfAnObjectThatItCouldNotRead` shows it.
