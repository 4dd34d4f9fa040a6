package io.tallyhouse.simulation.cluster;

/** What can strike the cluster. Each run draws some of these, since a few kinds at a time reach deeper than all. */
public enum SimulatedFault {
    KILL,
    POWER_LOSS,
    POWER_LOSS_OF_ALL,
    /** Every disk stalls first, so that all has been received and little synced. */
    POWER_LOSS_AFTER_STALL,
    PAUSE,
    /** The others go on meanwhile, and it does not hear of that when it wakes. */
    PAUSE_THEN_DEAFNESS,
    /** It runs for a tenth of the time, or each of its syncs is late, so it is never quite given up. */
    SLOW_NODE,
    STALLED_DISK,
    /** Of one machine or all, with a little room left or none. */
    FULL_DISK,
    PARTITION,
    ONE_WAY_PARTITION,
    /** Into two sides of any size. */
    SPLIT,
    LATE_MESSAGES,
    /** What it sends and is sent is held up until it has been started again, with its own disk or an old one. */
    RESTART_AMID_LATE_MESSAGES,
    CLOCK_STEP,
    HANDOVER,
    MOVE,
    EMPTY_DISK,
    OLD_DISK,
    DAMAGED_FILE,
    /** The others acknowledge without a minority. Then all die, and one of the others is back without its writes. */
    LOST_DISK_BESIDE_LAGGARD,
    /** The others acknowledge without a minority, which gets one's request for votes once that one has an old disk. */
    LATE_VOTES_FOR_OLD_DISK
}
