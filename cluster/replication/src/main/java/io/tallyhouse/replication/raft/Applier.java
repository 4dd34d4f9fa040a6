package io.tallyhouse.replication.raft;

import com.google.protobuf.ByteString;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.RaftState;
import io.microraft.impl.statemachine.InternalCommitAware;
import io.microraft.impl.statemachine.NoOp;
import io.tallyhouse.replication.wire.Applied;
import io.tallyhouse.replication.wire.Batch;
import io.tallyhouse.replication.wire.Entry;
import io.tallyhouse.replication.wire.Members;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Queues committed entries for the rows, and keeps MicroRaft's log on the heap short. */
final class Applier implements io.microraft.statemachine.StateMachine, InternalCommitAware {
    /** MicroRaft snapshots at every multiple of this, unless there is a snapshot there already. */
    static final int SNAPSHOT_INTERVAL = 2048;

    private static final int KEPT_ENTRIES = SNAPSHOT_INTERVAL / 10;
    private static final long KEPT_BYTES = 1 << 20;

    private final ApplyQueue queue;
    private final Supplier<RaftNodeImpl> node;
    private final BiConsumer<Entry, CompletableFuture<List<ByteString>>> onCommitted;
    private Members members;
    private long bytesSinceTrim;
    private boolean removed;

    Applier(
            ApplyQueue queue,
            Members members,
            Supplier<RaftNodeImpl> node,
            BiConsumer<Entry, CompletableFuture<List<ByteString>>> onCommitted) {
        this.onCommitted = onCommitted;
        this.queue = queue;
        this.members = members;
        this.node = node;
    }

    /** MicroRaft stops at this member's removal, even if a later entry has added it again. */
    boolean passedOwnRemoval() {
        return removed;
    }

    @Override
    public CompletableFuture<List<ByteString>> runOperation(long index, Object operation) {
        RaftState state = node.get().state();
        Entry entry = RaftModels.entry(state.log().getLogEntry(index));
        if (entry.hasChange()) {
            members = entry.getChange().getMembers();
            removed |= RaftModels.removes(entry, state.localEndpoint());
        }
        bytesSinceTrim += entry.getSerializedSize();
        if (index % SNAPSHOT_INTERVAL == 0 || bytesSinceTrim > KEPT_BYTES) {
            trim(state.log(), entry);
        }
        CompletableFuture<List<ByteString>> replies = queue.add(entry, state.role() == RaftRole.LEADER);
        onCommitted.accept(entry, replies);
        return replies;
    }

    @Override
    public void onInternalCommit(long index) {
        var _ = runOperation(index, NoOp.INSTANCE);
    }

    @Override
    public Object getNewTermOperation() {
        return Batch.getDefaultInstance();
    }

    /** Never reached, since {@link #trim} comes first. MicroRaft's own trimming can move the log's start back onto empty slots. */
    @Override
    public void takeSnapshot(long index, Consumer<Object> chunks) {
        throw new IllegalStateException("the log was not trimmed at entry " + index);
    }

    @Override
    public void installSnapshot(long index, List<Object> chunks) {
        // Called only at start, for the rows that are already open.
    }

    private void trim(RaftLog log, Entry last) {
        long index = last.getIndex();
        long dropThrough = index;
        long keptBytes = 0;
        while (index - dropThrough < KEPT_ENTRIES && keptBytes < KEPT_BYTES && log.containsLogEntry(dropThrough)) {
            keptBytes += RaftModels.sizeBytes(log.getLogEntry(dropThrough--));
        }
        Applied reached = Applied.newBuilder()
                .setIndex(index)
                .setTerm(last.getTerm())
                .setMembers(members)
                .build();
        log.setSnapshot(RaftModels.snapshot(reached), dropThrough);
        bytesSinceTrim = 0;
    }
}
