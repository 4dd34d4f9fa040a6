package io.tallyhouse.replication.raft;

import io.microraft.RaftEndpoint;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;

/**
 * MicroRaft's store, which returns before the sync so that no loop waits for the disk. That is safe because nothing
 * is promised until the sync: {@link Outbox} holds back votes and acknowledgements, and a leader counts itself here.
 */
final class LogStore implements RaftStore {
    private final GroupContext context;
    private final Supplier<RaftNodeImpl> node;

    LogStore(GroupContext context, Supplier<RaftNodeImpl> node) {
        this.context = context;
        this.node = node;
    }

    @Override
    public void persistAndFlushTerm(RaftTermPersistentState term) {
        RaftEndpoint vote = term.getVotedFor();
        context.log()
                .update(state -> vote == null
                        ? state.setTerm(term.getTerm()).clearVotedFor()
                        : state.setTerm(term.getTerm()).setVotedFor(Models.member(vote)));
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
        RaftState state = node.get().state();
        context.log().append(entries.stream().map(Models::entry).toList(), state.commitIndex());
        LeaderState leadership = state.leaderState();
        if (leadership != null) {
            long index = entries.getLast().getIndex();
            context.log().afterSync(() -> context.loop().execute(() -> synced(leadership, index)));
        }
    }

    /** A lone voter commits its first entry right after this call, with no task between that we could delay. */
    @Override
    public void flush() throws IOException {
        RaftState state = node.get().state();
        if (state.role() == RaftRole.LEADER) {
            context.log().syncNow();
        }
    }

    @Override
    public void truncateLogEntriesFrom(long index) {
        // The entries that follow replace these.
    }

    @Override
    public void truncateLogEntriesUntil(long index) {
        // The log on disk outlasts the one on the heap.
    }

    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState endpoint) {
        // Whether this replica votes follows from the membership.
    }

    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {
        // The rows hold the membership.
    }

    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {
        throw new UnsupportedOperationException("snapshots have no chunks");
    }

    @Override
    public void deleteSnapshotChunks(long index, int count) {
        throw new UnsupportedOperationException("snapshots have no chunks");
    }

    private void synced(LeaderState leadership, long index) {
        if (node.get().getStatus() != RaftNodeStatus.TERMINATED
                && leadership.equals(node.get().state().leaderState())
                && index > leadership.flushedLogIndex()) {
            leadership.flushedLogIndex(index);
            node.get().tryAdvanceCommitIndex();
        }
    }
}
