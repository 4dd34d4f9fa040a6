# A backup that was the first to meet damage did not finish

**Found by** an independent tester (a model).

**How it showed.** With one bad block in the only copy of a file, the backup printed nothing for minutes.

**Cause.** The first read of such a file fails as in an outage, and the command repeated it.

**Fix.** After a failed read, the node asks the store which of the objects are still intact, and answers with the others. The backup names them as lost.

**What it costs.** One look-up after each failed read.

**Test.** `RestoreFaultsIT`.
