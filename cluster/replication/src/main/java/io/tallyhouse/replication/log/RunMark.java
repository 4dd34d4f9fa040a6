package io.tallyhouse.replication.log;

import io.tallyhouse.runtime.DiskMark;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * What the machine's memory says of the log on its disk. The mark is a run's random id plus the position that it had
 * synced. A tenure is the time for which one disk has had the mark. The notes say which groups have run in the present
 * one, since the disk before it has missed nothing of the others.
 */
final class RunMark implements Closeable {
    /** A run's id has 62 bits, so no stamp has this one. */
    private static final long DISPLACED = 1L << 62;

    /** After a reboot the first disk to be started may be the wrong one, so its mark speaks against no other. */
    private static final long PROVISIONAL = 1L << 63;

    /** The note with the id of the run that began the tenure. */
    private static final int TENURE = 0;
    /** The note with the stamp that the disk before left; zero if a reboot came between. */
    private static final int FORMER_STAMP = 1;
    /** From here on, each group's note has the last tenure in which it ran. */
    private static final int FIRST_GROUP = 2;

    enum Verdict {
        CURRENT,
        UNPROVEN,
        OLD
    }

    private final DiskMark mark;
    private final Set<Integer> running = ConcurrentHashMap.newKeySet();
    private final Queue<Integer> unnoted = new ConcurrentLinkedQueue<>();
    private volatile boolean provisional;
    private volatile boolean beginsTenure;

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
            beginsTenure = true;
            return Verdict.UNPROVEN;
        }
        long stamp = found.getAsLong() & ~PROVISIONAL;
        if (runIds.stream().noneMatch(run -> isWithin(stamp & ~DISPLACED, run, end))) {
            beginsTenure = true;
            return provisional ? Verdict.UNPROVEN : Verdict.OLD;
        }
        return isWithin(stamp, runIds.getLast(), end) ? Verdict.CURRENT : Verdict.UNPROVEN;
    }

    /** Whether a log that was judged old may lack what this group has done on this machine. */
    boolean showsOld(int group, SequencedSet<Long> runIds, long end) throws IOException {
        long former = mark.note(FORMER_STAMP) & ~DISPLACED;
        return mark.note(FIRST_GROUP + group) == mark.note(TENURE)
                || (former != 0 && runIds.stream().noneMatch(run -> isWithin(former, run, end)));
    }

    /** From its next move on, the mark shows any other disk's replica of the group to be old. */
    void confirm(int group) {
        if (!running.contains(group)) {
            unnoted.add(group);
            running.add(group);
        }
        provisional = false;
    }

    /** Another disk has answered for this node. The marked one is still not old, but the peers may have given it up. */
    void displace() throws IOException {
        mark.moveTo(mark.stamp().orElseThrow() | DISPLACED);
    }

    void moveTo(long runId, long position) throws IOException {
        long former = beginsTenure ? mark.stamp().orElse(PROVISIONAL) : 0;
        mark.moveTo((runId + position) | (provisional ? PROVISIONAL : 0));
        if (beginsTenure) {
            mark.setNote(FORMER_STAMP, (former & PROVISIONAL) == 0 ? former : 0);
            mark.setNote(TENURE, runId);
            beginsTenure = false;
        }
        for (Integer group = unnoted.peek(); group != null; group = unnoted.peek()) {
            mark.setNote(FIRST_GROUP + group, mark.note(TENURE));
            unnoted.remove();
        }
    }

    @Override
    public void close() throws IOException {
        mark.close();
    }

    private static boolean isWithin(long stamp, long runId, long end) {
        return runId < stamp && stamp <= runId + end;
    }
}
