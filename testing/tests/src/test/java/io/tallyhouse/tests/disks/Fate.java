package io.tallyhouse.tests.disks;

/** What has happened to a node that went down, by the time that the cluster is started again. */
enum Fate {
    DEAD,
    /** A new machine, so it has no marks either. */
    EMPTY,
    /** The disk is an earlier copy, as the marks in the machine's memory prove. */
    OLD,
    OLD_AND_REBOOTED,
    REBOOTED,
    /** Only the process was killed. */
    INTACT;

    boolean keptItsData() {
        return this == REBOOTED || this == INTACT;
    }

    boolean keptItsMarks() {
        return this == OLD || this == INTACT;
    }
}
