# Compaction abandoned a partition after an outage

**Found by** the simulation, in three seeds of a long run.

**How it showed.** An outage held a merge up for longer than its pin. Compaction logged an error, and left the partition alone until its next change.

**Cause.** What the pin had kept was gone, and compaction took that for a failure that waiting cannot cure.

**Fix.** Before it gives a partition up, it renews the pin if that is due. A pin that has run out fails the turn instead, and the table gets another.

**Cost.** None.

**Test.** `CompactionTest#aMergeWhosePinRanOutInAnOutageIsMadeAgain`, which injects the failure.
