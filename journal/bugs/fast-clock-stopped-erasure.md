# One start with a fast clock stopped erasure and the scrub

Found by an independent tester (a model), on the store, who suspected the scrub from the code.

One node started with its clock 30 days ahead, and was corrected seconds later. From then on deleted bytes stayed in the packs of all three nodes.

A pack's number was a ballot, and compaction read it as the pack's time of birth. Ballots never fall, and spread to every node. The scrub kept the time of its last pass, so one that ended under such a clock put the next off until that date.

Taking a future number as old would not have been enough: with ballots ahead for good, every new pack would be rewritten at its first deleted object. So packs are now numbered by the node's clock and six random digits.
A stored time that lies in the future makes its work due, for packs, the redo log and the scrub alike.

It costs one early rewrite or scrub after a clock is set back. `DiskUseTest#aStartWithAFastClockPutsOffNeitherErasureNorTheScrub` shows it.
