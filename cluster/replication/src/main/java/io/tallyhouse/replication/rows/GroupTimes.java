package io.tallyhouse.replication.rows;

import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.wire.Applied;
import java.time.Duration;

/**
 * How a group's times follow its leader's clocks. A group of one cannot tell a clock that has jumped ahead from a machine
 * that was off. So it follows the jump, but doubts it for a while, and takes it back if the clock does.
 */
public final class GroupTimes {
    /** A smaller jump is mostly a night's outage, which no slow clock should undo. Real time soon makes up for it. */
    private static final long BELIEVED_JUMP_MS = Duration.ofDays(1).toMillis();

    /** In log time. It is an orphan's default grace, so that an outage hardly delays the sweep. */
    private static final long BELIEVED_AFTER_MS = Duration.ofDays(3).toMillis();

    private GroupTimes() {}

    /**
     * @param clockMs zero for an entry that has no time
     * @param alone whether no other voter could bear that time out
     */
    public static Applied advance(Applied last, long logTimeMs, long clockMs, boolean alone) {
        long logMs = Math.max(last.getLogTimeMs(), logTimeMs);
        long sureMs = last.getWallTimeMs() - last.getDoubtedMs() + logMs - last.getLogTimeMs();
        // A clock that is behind even the sure time is wrong itself.
        boolean isCorrection =
                clockMs < last.getWallTimeMs() - BELIEVED_JUMP_MS && clockMs >= sureMs - BELIEVED_JUMP_MS;
        long wallMs = Math.max(clockMs, isCorrection ? Math.min(sureMs, last.getWallTimeMs()) : last.getWallTimeMs());
        long doubtedMs =
                alone && last.getWallTimeMs() != 0 ? wallMs - sureMs : Math.min(wallMs - sureMs, last.getDoubtedMs());

        Applied.Builder next = last.toBuilder().setLogTimeMs(logMs).setWallTimeMs(wallMs);
        if (wallMs < last.getWallTimeMs()) {
            next.setUndoneWallMs(Math.max(last.getUndoneWallMs(), last.getWallTimeMs()));
        }
        return doubt(next, doubtedMs).build();
    }

    /** A later jump awaits its own turn, or it could be believed moments after it happened. */
    private static Applied.Builder doubt(Applied.Builder next, long doubtedMs) {
        long onTrialMs = Math.min(next.getOnTrialMs(), doubtedMs);
        boolean isOver = next.getLogTimeMs() >= next.getTrialEndMs();
        long leftMs = isOver ? doubtedMs - onTrialMs : doubtedMs;
        if (leftMs <= BELIEVED_JUMP_MS) {
            return next.clearDoubtedMs().clearOnTrialMs().clearTrialEndMs();
        }
        next.setDoubtedMs(leftMs);
        return isOver
                ? next.setOnTrialMs(leftMs).setTrialEndMs(next.getLogTimeMs() + BELIEVED_AFTER_MS)
                : next.setOnTrialMs(onTrialMs);
    }

    public static LogPosition position(long index, Applied times) {
        return new LogPosition(
                index,
                times.getLogTimeMs(),
                times.getWallTimeMs(),
                times.getWallTimeMs() - times.getDoubtedMs(),
                Math.max(times.getWallTimeMs(), times.getUndoneWallMs()));
    }
}
