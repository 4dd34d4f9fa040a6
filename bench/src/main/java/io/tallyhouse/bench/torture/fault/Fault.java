package io.tallyhouse.bench.torture.fault;

/** What can strike. Each ends with every node started and the network whole, but not yet recovered. */
public enum Fault {
    KILL,
    STOP,
    PAUSE,
    POWER_OFF,
    KILL_ALL,
    POWER_OFF_ALL,
    /** One node loses both its peers, while its clients still reach it. */
    PARTITION,
    /** A node's peers do not hear it, or it does not hear them. */
    ONE_WAY,
    /** Two nodes lose each other, and both reach the third. */
    BRIDGE,
    /** Each node in turn is cut off, as soon as the last is back. */
    ROLLING_PARTITION,
    FLAKY_PEERS,
    LOST_REPLIES,
    /** Clients' requests to one node arrive long after they were given up and sent elsewhere. */
    LATE_REQUESTS,
    EMPTY_DISK,
    OLD_DISK,
    DAMAGED_FILES,
    /** Two nodes acknowledge without the third. One of them dies, and the other is back with an empty disk. */
    EMPTY_DISK_BESIDE_LAGGARD,
    /** The same, with a disk from before the third fell behind. */
    OLD_DISK_BESIDE_LAGGARD
}
