package io.tallyhouse.replication.raft;

import io.microraft.impl.state.RaftState;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.rows.RowStore;
import io.tallyhouse.replication.wire.Applied;
import java.util.concurrent.TimeUnit;

/** The times that a leader gives to commands and queries. */
final class LeaderClock {
    private final GroupContext context;
    private final RaftState state;
    private final RowStore rows;
    private int term;
    private long startLogTimeMs;
    private long startNanos;

    LeaderClock(GroupContext context, RaftState state, RowStore rows) {
        this.context = context;
        this.state = state;
        this.rows = rows;
    }

    /**
     * Call it once this term's first entry is applied. Log time then resumes from the last entry of earlier leaders,
     * so the time between that entry and now is lost, never counted twice.
     */
    LogPosition now() {
        Applied applied = rows.applied();
        long nowNanos = context.platform().nanoTime();
        if (term != state.term()) {
            term = state.term();
            startLogTimeMs = applied.getLogTimeMs();
            startNanos = nowNanos;
        }
        return new LogPosition(
                applied.getIndex(),
                startLogTimeMs + TimeUnit.NANOSECONDS.toMillis(nowNanos - startNanos),
                Math.max(applied.getWallTimeMs(), context.wallClock().nowMs(state.remoteVotingMembers())));
    }
}
