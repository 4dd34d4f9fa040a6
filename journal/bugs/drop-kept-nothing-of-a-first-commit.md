# A drop judged by an earlier read whether to keep rows

**Found by** an independent tester (a model).

**How it showed.** A first post got 200 while its table was being dropped, and `UNDROP` then had nothing, for 17 of 30 drops in our rerun. An empty `CREATE TABLE AS` had the opposite fault: it was kept, and hid the table before it.

**Cause.** The gateway took snapshot 0 to mean that the table never had a row, the shard did not check, and the verdict outlived the drop's retries.

**Fix.** The shard says whether the table has had a row. A drop that keeps nothing for that reason lands only on the snapshot that was read, and each retry judges afresh.

**Test.** `NameIdentityTest#aDropKeepsAFirstCommitThatLandsWhileItIsUnderWay` and `NewRowsIT#anEarlierTableDoesNotPassForOneThatWasPurged`.
