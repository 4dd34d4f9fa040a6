package io.tallyhouse.torture.fault;

import java.util.EnumSet;
import java.util.List;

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
    OLD_DISK_BESIDE_LAGGARD,
    /** One node's wall clock is wrong by seconds to days, and then right again. */
    CLOCK_STEP,
    /** Each of one node's syncs takes up to three seconds. */
    SLOW_DISK,
    FULL_DISK,
    FULL_DISK_ALL,
    ADD_SHARD,
    /** A node is added, another is drained and resumed, and the first is removed. */
    DRAIN,
    /** A node is added and dies for good, and its replacement is added and removed. */
    REPLACE,
    /** One node's syncs never return, and at times nor do its reads. Meanwhile a second node reboots. */
    HUNG_DISK,
    /** One node runs for a tenth of the time. At times a second is killed or cut off meanwhile. */
    SLOW_NODE,
    /** Two nodes lose their disks while the third has every acknowledged write, so its rebuild must lose nothing. */
    REBUILD,
    /** The busiest shard splits. Each time, a node or all are killed at the next of its milestones. */
    SPLIT_SHARD;

    /** A run that names no faults has these, so that an old seed draws what it always did. */
    public static List<Fault> basic() {
        return List.copyOf(EnumSet.range(KILL, OLD_DISK_BESIDE_LAGGARD));
    }

    /** What {@code --all} stands for. */
    public static List<Fault> usual() {
        return List.copyOf(EnumSet.complementOf(EnumSet.of(REBUILD)));
    }

    /** It strikes only when everything has three copies. */
    boolean needsWholeCluster() {
        return EnumSet.range(EMPTY_DISK, OLD_DISK_BESIDE_LAGGARD).contains(this)
                || EnumSet.range(FULL_DISK, HUNG_DISK).contains(this)
                || this == REBUILD
                || this == SPLIT_SHARD;
    }

    boolean reboots() {
        return this == POWER_OFF || this == POWER_OFF_ALL;
    }

    boolean needsImpairments() {
        return EnumSet.range(CLOCK_STEP, FULL_DISK_ALL).contains(this) || this == HUNG_DISK;
    }
}
