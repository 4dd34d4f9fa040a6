package io.tallyhouse.replication.raft;

import io.microraft.impl.state.RaftState;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.rows.RowStore;
import io.tallyhouse.replication.wire.Applied;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** The times that a leader gives to commands and queries. Thread-safe. */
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
     * Call it on the loop, once this term's first entry is applied. Log time then resumes from the last entry of earlier leaders,
     * so the time between that entry and now is lost, never counted twice.
     */
    synchronized LogPosition now() {
        if (term != state.term()) {
            term = state.term();
            startLogTimeMs = rows.applied().getLogTimeMs();
            startNanos = context.platform().nanoTime();
        }
        return position();
    }

    /** Empty unless this replica is still in that term, and has served as its leader. */
    synchronized Optional<LogPosition> nowIn(int ledTerm) {
        return term == ledTerm && state.term() == ledTerm && term > 0 ? Optional.of(position()) : Optional.empty();
    }

    private LogPosition position() {
        Applied applied = rows.applied();
        return new LogPosition(
                applied.getIndex(),
                startLogTimeMs
                        + TimeUnit.NANOSECONDS.toMillis(context.platform().nanoTime() - startNanos),
                Math.max(applied.getWallTimeMs(), context.wallClock().nowMs(state.remoteVotingMembers())));
    }
}
