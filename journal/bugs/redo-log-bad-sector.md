# A bad sector in the store's redo log kept its node down

Found by an independent tester (a model), on the store.

A wrong byte in the log ended the replay, and the node came back as an old disk. A read error ended the process, at every start.

A read is now tried three times, and then ends the replay too. Unless the mark in memory shows that nothing acknowledged is missing, the disk is recorded as lost. What was replayed goes to the index, and both files are emptied:
records that a later start could read might otherwise pass for the successors of new ones. A node with no partner still refuses to start, since nobody else has the rest and the error may pass.

It costs nothing on a sound disk. `PowerLossTest#aLogThatCannotBeReadLeavesAnOldDiskIfPartnersHaveTheRest` shows it.
