package io.tallyhouse.replication.raft;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.DistributionSummary;
import io.microraft.Ordered;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import io.tallyhouse.model.Failure;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.rows.RowStore;
import io.tallyhouse.replication.wire.Batch;
import io.tallyhouse.replication.wire.Reply;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns a leader's waiting commands into entries, one entry at a time. MicroRaft sends a follower nothing until it
 * has answered, so a command that arrives meanwhile loses no time by joining the next entry.
 */
final class Proposals {
    private static final int ENTRY_COMMANDS = 256;
    /** An idle group records the time this often, which bounds what a failover adds to a lease. */
    private static final long IDLE_ENTRY_MS = 10_000;

    private final GroupContext context;
    private final RaftNodeImpl node;
    private final RowStore rows;
    private final LeaderClock clock;
    private final RequestQueue queue;
    private final DistributionSummary entrySizes;
    private final Reply unknown;
    private List<RequestQueue.Request> inFlight = List.of();

    Proposals(GroupContext context, RaftNodeImpl node, RowStore rows, LeaderClock clock) {
        this.context = context;
        this.node = node;
        this.rows = rows;
        this.clock = clock;
        this.queue = new RequestQueue(context);
        this.entrySizes = context.metrics().summary("replication.entry.commands");
        this.unknown = Replies.failure(
                Failure.UNKNOWN, "group " + context.group() + " did not confirm the command, which may yet be applied");
    }

    RequestQueue queue() {
        return queue;
    }

    void appendNext() {
        RaftState state = node.state();
        if (state.commitIndex() < state.log().lastLogOrSnapshotIndex()
                || context.log().isBacklogged()) {
            return;
        }
        LogPosition now = clock.now();
        if (queue.isEmpty() && now.logTimeMs() - rows.applied().getLogTimeMs() < IDLE_ENTRY_MS) {
            return;
        }
        inFlight = queue.take(ENTRY_COMMANDS, Outbox.APPEND_BYTES);
        Batch.Builder batch = Batch.newBuilder().setLogTimeMs(now.logTimeMs()).setWallTimeMs(now.wallTimeMs());
        inFlight.forEach(request -> batch.addCommands(request.payload()));
        entrySizes.record(inFlight.size());
        var _ = node.<List<ByteString>>replicate(batch.build()).whenComplete(this::finish);
    }

    void expire() {
        queue.refuseOverdue();
        if (!inFlight.isEmpty() && queue.isOverdue(inFlight.getLast())) {
            queue.answer(takeInFlight(), unknown);
        }
    }

    private void finish(@Nullable Ordered<List<ByteString>> applied, @Nullable Throwable problem) {
        List<RequestQueue.Request> requests = takeInFlight();
        for (int i = 0; i < requests.size(); i++) {
            queue.answer(
                    requests.get(i),
                    applied == null
                            ? unknown
                            : Replies.result(applied.getResult().get(i)));
        }
    }

    private List<RequestQueue.Request> takeInFlight() {
        List<RequestQueue.Request> requests = inFlight;
        inFlight = List.of();
        return requests;
    }
}
