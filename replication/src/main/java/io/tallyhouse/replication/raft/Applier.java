package io.tallyhouse.replication.raft;

import com.google.protobuf.ByteString;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.statemachine.InternalCommitAware;
import io.microraft.impl.statemachine.NoOp;
import io.microraft.model.log.LogEntry;
import io.tallyhouse.replication.StateMachine;
import io.tallyhouse.replication.rows.RowStore;
import io.tallyhouse.replication.wire.Batch;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Applies committed entries to the rows, and keeps MicroRaft's log on the heap short. */
final class Applier implements io.microraft.statemachine.StateMachine, InternalCommitAware {
    /** MicroRaft snapshots at every multiple of this, unless there is a snapshot there already. */
    static final int SNAPSHOT_INTERVAL = 2048;

    private static final int KEPT_ENTRIES = SNAPSHOT_INTERVAL / 10;
    private static final long KEPT_BYTES = 1 << 20;

    private final StateMachine machine;
    private final RowStore rows;
    private final Supplier<RaftNodeImpl> node;
    private final Runnable onApplied;
    private final Consumer<Throwable> halt;
    private long bytesSinceTrim;

    Applier(
            StateMachine machine,
            RowStore rows,
            Supplier<RaftNodeImpl> node,
            Runnable onApplied,
            Consumer<Throwable> halt) {
        this.machine = machine;
        this.rows = rows;
        this.node = node;
        this.onApplied = onApplied;
        this.halt = halt;
    }

    /** Returns the replies, or the error: if that were thrown, MicroRaft would log the commands and carry on. */
    @Override
    public Object runOperation(long index, Object operation) {
        try {
            RaftLog log = node.get().state().log();
            LogEntry entry = log.getLogEntry(index);
            List<ByteString> replies = rows.apply(Models.entry(entry), machine);
            bytesSinceTrim += Models.sizeBytes(entry);
            if (index % SNAPSHOT_INTERVAL == 0 || bytesSinceTrim > KEPT_BYTES) {
                trim(log, index);
            }
            onApplied.run();
            return replies;
        } catch (RuntimeException | Error problem) {
            halt.accept(problem);
            return problem;
        }
    }

    @Override
    public void onInternalCommit(long index) {
        runOperation(index, NoOp.INSTANCE);
    }

    @Override
    public Object getNewTermOperation() {
        return Batch.getDefaultInstance();
    }

    /** Reached only after a failed apply. MicroRaft's own trimming can move the log's start back onto empty slots. */
    @Override
    public void takeSnapshot(long index, Consumer<Object> chunks) {
        throw new IllegalStateException("entry " + index + " was not applied");
    }

    @Override
    public void installSnapshot(long index, List<Object> chunks) {
        // Called only at start, for the rows that are already open.
    }

    private void trim(RaftLog log, long index) {
        long dropThrough = index;
        long keptBytes = 0;
        while (index - dropThrough < KEPT_ENTRIES && keptBytes < KEPT_BYTES && log.containsLogEntry(dropThrough)) {
            keptBytes += Models.sizeBytes(log.getLogEntry(dropThrough--));
        }
        log.setSnapshot(Models.snapshot(rows.applied()), dropThrough);
        bytesSinceTrim = 0;
    }
}
