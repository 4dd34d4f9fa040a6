package io.tallyhouse.simulation.disk;

import io.tallyhouse.simulation.world.Chance;

/** A file or a directory, with what a loss of power could leave of it. */
sealed interface Inode permits FileBytes, Directory {
    void sync();

    /** A copy that has all that was synced, and some of the rest. */
    Inode afterPowerLoss(Chance chance);
}
