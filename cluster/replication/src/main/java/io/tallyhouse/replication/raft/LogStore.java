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
import io.tallyhouse.replication.wire.Entry;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;

/**
 * MicroRaft's store, which returns before the sync so that no loop waits for the disk. That is safe because nothing
 * is promised until the sync: {@link RaftOutbox} holds back votes and acknowledgements, and a leader counts itself here.
 */
final class LogStore implements RaftStore {
    private final GroupContext context;
    private final Supplier<RaftNodeImpl> node;
    private final Feeds feeds;

    LogStore(GroupContext context, Supplier<RaftNodeImpl> node, Feeds feeds) {
        this.feeds = feeds;
        this.context = context;
        this.node = node;
    }

    @Override
    public void persistAndFlushTerm(RaftTermPersistentState term) {
        RaftEndpoint vote = term.getVotedFor();
        context.log()
                .update(state -> vote == null
                        ? state.setTerm(term.getTerm()).clearVotedFor()
                        : state.setTerm(term.getTerm()).setVotedFor(RaftModels.member(vote)));
    }

    /**
     * A leader's copy is of no use until a follower answers, so it may wait for a sync that happens anyway. A change of
     * members may leave no follower to wait for.
     */
    @Override
    public void persistLogEntries(List<LogEntry> entries) {
        RaftState state = node.get().state();
        List<Entry> stored = entries.stream().map(RaftModels::entry).toList();
        if (state.leaderState() == null) {
            context.log().append(stored, state.commitIndex());
            context.rounds().followed();
        } else if (state.logReplicationQuorumSize() == 1 || stored.getLast().hasChange()) {
            context.log().append(stored, state.commitIndex());
            countLeaderOnceSynced(stored.getLast().getIndex());
        } else if (context.rounds().expectsSync()) {
            context.log().appendUnhurried(stored, state.commitIndex());
        } else {
            context.log().append(stored, state.commitIndex());
        }
    }

    /** By the time a follower has the entry, the leader's sync is mostly over, and nobody had to be woken for it. */
    void countLeaderOnceSynced(long index) {
        LeaderState leadership = node.get().state().leaderState();
        if (leadership != null && index > leadership.flushedLogIndex()) {
            context.log().afterSyncOf(index, () -> context.loop().execute(() -> synced(leadership, index)));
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
            feeds.send();
        }
    }
}
