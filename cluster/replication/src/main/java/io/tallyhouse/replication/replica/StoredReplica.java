package io.tallyhouse.replication.replica;

import io.tallyhouse.replication.log.GroupLog;
import io.tallyhouse.replication.raft.GroupContext;
import io.tallyhouse.replication.raft.LogPoints;
import io.tallyhouse.replication.rows.RowStore;
import io.tallyhouse.replication.wire.Applied;
import io.tallyhouse.replication.wire.Entry;
import io.tallyhouse.replication.wire.ReplicaState;
import io.tallyhouse.replication.wire.Standing;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's rows and log, made to agree.
 *
 * @param tail the entries after the applied ones, not known to be committed
 */
record StoredReplica(RowStore rows, List<Entry> tail) {
    private static final Logger LOG = LoggerFactory.getLogger(StoredReplica.class);
    private static final long REPLAY_STEP_BYTES = 4 << 20;

    /** Empty if there are no rows. A replica that has lost anything gets a new incarnation. */
    static Optional<StoredReplica> open(GroupContext context, GroupDirectory files) throws IOException {
        GroupLog log = context.log();
        log.syncNow();
        files.claim(context.identity(), log);
        Optional<RowStore> rows = Optional.empty();
        try {
            rows = files.open();
            if (rows.isPresent()) {
                return Optional.of(restore(context, rows.get()));
            }
        } catch (IOException | RuntimeException | Error problem) {
            rows.ifPresent(RowStore::closeNow);
            throw problem;
        }
        if (log.state().getIncarnation() == 0 || log.state().getHasHistory()) {
            reincarnate(context, log.state().getHasHistory());
        }
        return Optional.empty();
    }

    /** Forgets every vote and entry, which is safe only because the member that made them never answers again. */
    static void reincarnate(GroupContext context, boolean hasHistory) throws IOException {
        context.log()
                .reset(ReplicaState.newBuilder()
                        .setIncarnation(context.platform().randomLong() | 1)
                        .setHasHistory(hasHistory)
                        .build());
        context.log().syncNow();
    }

    /** Gives up rows that cannot be opened, and with them the member. */
    static void abandon(GroupContext context, GroupDirectory files) throws IOException {
        // Before the first election there is no history, and claiming one would keep the group from being founded.
        reincarnate(context, context.log().state().getTerm() > 0);
        files.setRowsAside();
    }

    /** Takes the incoming copy in place of closed rows, if the log has all that the member knew beyond that copy. */
    static void mend(GroupLog log, GroupDirectory files) throws IOException {
        Applied copy = files.appliedByIncoming();
        long index = copy.getIndex();
        boolean fits = index >= log.state().getFlushedIndex()
                ? copy.getTerm() >= log.termAt(Math.min(index, log.lastIndex()))
                : canReplayFrom(log, index)
                        // Only committed entries are dropped, so the last of them needs no comparing.
                        && (index < log.firstIndex() || log.termAt(index) == copy.getTerm());
        if (fits) {
            log.update(state -> state.setFlushedIndex(Math.min(index, state.getFlushedIndex())));
            log.syncNow();
            files.accept();
            files.setRowsAside();
        }
    }

    /** Whether the log leads from rows at this index to all that the replica had flushed. */
    static boolean canReplayFrom(GroupLog log, long index) {
        return log.firstIndex() <= index + 1 && log.lastIndex() >= log.state().getFlushedIndex();
    }

    void describe(Standing.Builder standing) {
        Applied applied = rows.applied();
        standing.setLast(LogPoints.of(applied.getTerm(), applied.getIndex()))
                .setCommitIndex(applied.getIndex())
                .setCommitted(applied.getMembers())
                .setEffective(applied.getMembers());
        for (Entry entry : tail) {
            standing.setLast(LogPoints.of(entry.getTerm(), entry.getIndex()));
            if (entry.hasChange()) {
                // A leader changes the membership again only after the last change is committed.
                standing.setCommitted(standing.getEffective())
                        .setEffective(entry.getChange().getMembers());
            }
        }
    }

    private static StoredReplica restore(GroupContext context, RowStore rows) throws IOException {
        GroupLog log = context.log();
        Applied flushed = rows.applied();
        if (log.state().getIncarnation() == 0
                || log.state().getFlushedIndex() > flushed.getIndex()
                || log.firstIndex() > flushed.getIndex() + 1) {
            LOG.warn("The log of group {} does not continue its rows; rejoining as a new member", context.group());
            reincarnate(context, true);
        } else if (log.hasAnotherTermAt(flushed.getIndex(), flushed.getTerm())) {
            // The rows were copied, or flushed before the log was synced. Either way they supersede the log.
            log.clear();
        }
        log.update(state -> state.getTerm() < flushed.getTerm()
                ? state.setHasHistory(true).setTerm(flushed.getTerm()).clearVotedFor()
                : state.setHasHistory(true));
        log.flushedThrough(flushed.getIndex());

        long committed = Math.min(log.commitIndex(), log.lastIndex());
        while (rows.applied().getIndex() < committed) {
            for (Entry entry : log.read(rows.applied().getIndex() + 1, committed, REPLAY_STEP_BYTES)) {
                rows.apply(entry, context.machine());
                rows.storeIfFull();
            }
        }
        return new StoredReplica(rows, log.read(rows.applied().getIndex() + 1, log.lastIndex(), Long.MAX_VALUE));
    }
}
