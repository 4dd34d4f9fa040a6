package io.tallyhouse.replication.log;

import io.tallyhouse.model.DiskMark;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.SequencedSet;

/** What the machine's memory says of the log on its disk. The mark is a run's random id plus the position that it had synced. */
final class RunMark implements Closeable {
    /** A run's id has 62 bits, so no stamp has this one. */
    private static final long DISPLACED = 1L << 62;

    /** After a reboot the first disk to be started may be the wrong one, so its mark speaks against no other. */
    private static final long PROVISIONAL = 1L << 63;

    enum Verdict {
        CURRENT,
        UNPROVEN,
        OLD
    }

    private final DiskMark mark;
    private volatile boolean provisional;

    RunMark(Path directory) throws IOException {
        mark = new DiskMark(directory);
        provisional = (mark.stamp().orElse(PROVISIONAL) & PROVISIONAL) != 0;
    }

    /**
     * Only a mark from the last run is proof, because a copy that was written to separately can be longer and still lack
     * records. One from an earlier run shows nothing: the last may have died before it moved the mark.
     */
    Verdict judge(SequencedSet<Long> runIds, long end) throws IOException {
        OptionalLong found = mark.stamp();
        if (found.isEmpty()) {
            return Verdict.UNPROVEN;
        }
        long stamp = found.getAsLong() & ~PROVISIONAL;
        if (runIds.stream().noneMatch(run -> isWithin(stamp & ~DISPLACED, run, end))) {
            return provisional ? Verdict.UNPROVEN : Verdict.OLD;
        }
        return isWithin(stamp, runIds.getLast(), end) ? Verdict.CURRENT : Verdict.UNPROVEN;
    }

    /** From its next move on, the mark shows any other disk to be old. */
    void confirm() {
        provisional = false;
    }

    /** Another disk has answered for this node. The marked one is still not old, but the peers may have given it up. */
    void displace() throws IOException {
        mark.moveTo(mark.stamp().orElseThrow() | DISPLACED);
    }

    void moveTo(long runId, long position) throws IOException {
        mark.moveTo((runId + position) | (provisional ? PROVISIONAL : 0));
    }

    @Override
    public void close() throws IOException {
        mark.close();
    }

    private static boolean isWithin(long stamp, long runId, long end) {
        return runId < stamp && stamp <= runId + end;
    }
}
