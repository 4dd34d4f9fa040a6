# A plain kill left a replica calling its rows damaged

**Found by** an independent tester (a model), once, under load with `store.erase-seconds=20` and little CPU.

**How it showed.** A restarted node logged "The rows of group N are damaged", from "another record lies where entry N should". Nothing was lost.

**Cause.** A replica reads its entries as it opens. Meanwhile the log's upkeep may copy those entries forward, and the index names the new place before it has been written. The reader found zeros there.

**Fix.** A read first syncs an entry that is not yet written, and reads again if the entry moved under it. Opening had a second race with the upkeep, found by reading: an entry that was dropped between two looks
passed for a contradiction, and the whole log was then cleared. That is now one look.

**Cost.** One more sync, in that race alone.

**Test.** `SharedLogTest#anEntryThatIsNotWrittenYetIsNotTakenForDamage` gave the tester's message without the fix. It was not reproduced on real nodes, and the two narrower races have no test.
