# After a reboot, a damaged record passed for the end of the redo log

**Found by** an independent tester (a model).

**How it showed.** The tester read it in the code, and the widened test showed it. The disk lacked every later object, and did not know that it had lost any.

**Cause.** A bad checksum was taken for a torn last write. Only the mark in the machine's memory showed otherwise, and a reboot takes that away.

**Fix.** If the next record names the bad one, the disk counts as old, as it does with the mark. Damage to the 24 bytes of a record's header, or to the last record, still looks like a torn write. A rebooted disk with partners catches up in any case.

**Cost.** None.

**Test.** `PowerLossTest#aDamagedLogLeavesAnOldDiskThatKnowsIt`, whose case with a reboot failed before.
