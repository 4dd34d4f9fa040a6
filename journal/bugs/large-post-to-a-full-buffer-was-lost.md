# A post of many partitions was acknowledged and lost when the write buffer was full

**Found by** an independent tester (a model), who followed each way in which a shard sends a commit back. No release had the bug.

**How it showed.** A file with rows in 600 partitions was posted to a shard whose write buffer had no room. The reply was 200 with the snapshot id 0, and no row had been added.

**Cause.** A commit of over 512 files is staged in parts, and the stage's row keeps its outcome. The row knew only one reason to try again, a recheck of the files, so it recorded
a full buffer as a recheck at index 0. That index means that no recheck is needed. The committer then read the result from a reply that had none, and protobuf gave it an empty one.

**Fix.** A full buffer is an outcome of a stage, so the files are stored and the commit is sent again. A reply without a result can no longer pass as a success.

**Test.** `WriteBufferTest#aCommitOfSeveralPartsLandsWhetherOrNotTheBufferHasRoom` got the snapshot id 0 before the fix.
