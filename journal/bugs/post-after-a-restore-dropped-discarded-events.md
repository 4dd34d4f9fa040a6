# A post that waited for a restore dropped events which the restore discarded

**Found by** an independent tester (a model).

**How it showed.** A post had a resent event and a new one, and landed just after a restore had discarded the first copy. The table then had only the new one, in 5 of 5 rounds.

**Cause.** The gateway asks which ids count before it commits, and the commit checked only the ids that it landed.

**Fix.** The commit names the head at which it dropped events. It conflicts if a restore or an emptying came later, and the batch is made again.

**Test.** `DuplicatesTest#aPostThatARestoreOvertakesLandsTheEventsThatWereDiscarded`.
