package io.tallyhouse.catalog.machine.retention;

import com.google.common.hash.Hashing;
import io.tallyhouse.catalog.machine.files.KnownObjects;
import io.tallyhouse.catalog.machine.files.TableEdit;
import io.tallyhouse.catalog.machine.files.TableView;
import io.tallyhouse.catalog.machine.rows.DueQueues;
import io.tallyhouse.catalog.machine.rows.TableRows;
import io.tallyhouse.catalog.protocol.CommandRules;
import io.tallyhouse.catalog.protocol.tables.ObjectWrite;
import io.tallyhouse.catalog.protocol.tables.Queue;
import io.tallyhouse.catalog.protocol.tables.TableCommand;
import io.tallyhouse.catalog.protocol.tables.TableQuery;
import io.tallyhouse.catalog.protocol.tables.TableReply;
import io.tallyhouse.catalog.protocol.tables.TableRow;
import io.tallyhouse.catalog.protocol.tables.Target;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.NarrowFiles;
import io.tallyhouse.model.catalog.TableState;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import java.time.Duration;
import java.util.List;

/** Lends due tables to workers, and keeps track of when compaction is worth a look. */
public final class Chores {
    /** A turn has a fixed cost, so a table that has enough files for one waits a little for more, unless it fills fast. */
    private static final int ENOUGH_FILES = 64;

    private static final int CROWD_FILES = 128;
    private static final long FAST_MS = 5_000;
    private static final long PAUSE_MS = 30_000;
    private static final long SHORTEST_WAIT_MS = Duration.ofMinutes(10).toMillis();
    private static final long LONGEST_WAIT_MS = Duration.ofMinutes(15).toMillis();

    private static final int LOST_TURNS_BEFORE_RESTING = 2;
    private static final long LONGEST_REST_MS = Duration.ofHours(12).toMillis();

    private Chores() {}

    /** The chore stays in its queue, due when the lease ends, so a worker's death loses nothing. */
    public static void claim(TableEdit table, Queue queue, long leaseMs) {
        long leaseEndMs = table.now.logTimeMs() + leaseMs;
        switch (queue) {
            case COLLECT -> table.row.setCollectDueMs(leaseEndMs);
            case SWEEP -> table.row.setSweepDueMs(leaseEndMs);
            case PACK -> {
                table.buffer.claim(leaseEndMs);
                // So that a pack whose worker dies is swept.
                Sweeps.allowWritesUntil(table, leaseEndMs);
            }
            case COMPACT, COMPACT_CROWDED ->
                table.row
                        .setCompactDueMs(leaseEndMs + countTurn(table, leaseMs))
                        .setCompacting(true)
                        .clearUncompactedFiles()
                        .clearUncompactedSinceMs();
            case TIDY, UNRECOGNIZED -> throw Failure.INVALID.because("workers cannot claim from queue " + queue);
        }
    }

    /**
     * Returns how long to wait if this turn is lost too. A table whose turns end their workers must not visit every node
     * each minute, and the waits differ so that the tables that shared its turns get away from it.
     */
    private static long countTurn(TableEdit table, long leaseMs) {
        if (!table.follows(CommandRules.RELEASE_0_3)) {
            return 0;
        }
        int lost = table.row.getCompacting() ? table.row.getLostTurns() + 1 : 0;
        table.row.setLostTurns(lost);
        if (lost < LOST_TURNS_BEFORE_RESTING) {
            return 0;
        }
        long restMs = (long) Math.min(
                (double) LONGEST_REST_MS, (double) leaseMs * StrictMath.pow(4, lost - LOST_TURNS_BEFORE_RESTING + 1));
        return restMs + Math.floorMod(scatter(scatter(table.id.serial()) + table.now.logTimeMs()), restMs + 1);
    }

    /** Tables that are gone are left out, and so are those that must wait for a backup, whose turns then never end. */
    public static TableReply.Builder doomed(TableQuery query, LogPosition now, Rows rows) {
        TableReply.Builder reply = TableReply.newBuilder();
        for (Target target : query.getDoomed().getTablesList()) {
            TableRow stored = TableRows.stored(target, rows);
            if (stored != null && TableRows.exists(stored)) {
                TableView table = new TableView(target, stored, query.getPolicy(), now, rows);
                if (table.backupNeeds().keepsEverything()) {
                    break;
                }
                List<ObjectWrite> objects =
                        KnownObjects.doomed(table, query.getDoomed().getLimitEach());
                if (!objects.isEmpty() || stored.getParkedObjects() == 0) {
                    reply.addDoomedBuilder().setTable(target).addAllObjects(objects);
                }
            }
        }
        return reply;
    }

    /** Gives the head. If there is anything to look at, it also pins that, and allows writes for the pin's lease. */
    public static TableReply.Builder beginCompaction(TableEdit table, TableCommand.TakePin pin) {
        TableReply.Builder reply = TableReply.newBuilder();
        if (table.head().getState() == TableState.LIVE
                && !table.row.getCompactionDisabled()
                && (table.head().getSnapshotId() > table.head().getCompactedThrough()
                        || table.row.getPartitionsWait())) {
            if (table.has(Change.WAITING_PARTITIONS)) {
                reply.setWaiting(PartitionWaits.of(table));
            }
            reply.setPin(Leases.take(table, pin));
            Sweeps.allowWrites(table, pin.getLeaseMs());
        }
        return reply.setHead(table.row.getHead());
    }

    public static void finishCompaction(TableEdit table, TableCommand.FinishCompaction finish) {
        if (finish.getPin() > 0) {
            Leases.release(table, finish.getPin());
        }
        long through = Math.min(finish.getThroughSnapshot(), table.head().getSnapshotId());
        boolean isLatest = through >= table.head().getCompactedThrough();
        if (isLatest) {
            table.editHead().setCompactedThrough(through);
            if (finish.hasWaiting()) {
                PartitionWaits.store(table, finish.getWaiting());
            }
        }
        if (!finish.hasAgainMs() || finish.getAgainMs() > 0) {
            table.row.clearCompactionDebt();
        }
        if (finish.hasNarrowFiles()) {
            noteLeft(table, finish.getNarrowFiles());
        }
        table.row
                .setCompacting(false)
                .clearLostTurns()
                // A turn that ran out of time or was overtaken has left the crowd there.
                .setCrowded(table.row.getCrowded() && finish.hasAgainMs() && finish.getAgainMs() < FAST_MS)
                .setCompactDueMs(
                        finish.hasAgainMs() ? DueQueues.sooner(0, table.now.logTimeMs() + finish.getAgainMs()) : 0);
        // Another worker's turn may have left them.
        if (table.row.getPartitionsWait() && !finish.hasAgainMs()) {
            table.row.setCompactDueMs(table.now.logTimeMs() + PAUSE_MS);
        }
        planCompaction(table);
    }

    /** A turn's progress counts only if no widening or restore has added to its work since it began. */
    private static void noteLeft(TableEdit table, NarrowFiles left) {
        if (left.getDefinitionVersion() != table.head().getNarrowFiles().getDefinitionVersion()
                || left.getThroughSnapshot() < table.head().getNarrowFiles().getThroughSnapshot()) {
            return;
        }
        if (left.getAfterSnapshot() < left.getThroughSnapshot()) {
            table.editHead().setNarrowFiles(left);
        } else {
            table.editHead().clearNarrowFiles();
        }
    }

    public static void noteWidening(TableEdit table) {
        if (table.head().getTotals().getDataFiles() > 0) {
            table.editHead()
                    .setNarrowFiles(NarrowFiles.newBuilder()
                            .setThroughSnapshot(table.head().getSnapshotId())
                            .setDefinitionVersion(table.head().getDefinitionVersion()));
        }
    }

    /** They are looked over as narrow ones are, and rewritten if their footers do not bear their statistics out. */
    public static void noteUnprovedFiles(TableEdit table) {
        table.row.clearHasOnlyProvedFiles();
        noteFilesAfter(table, 0, false);
    }

    public static boolean mayHaveUnprovedFiles(TableView table) {
        return table.has(Change.MENDED_STATISTICS) && !table.row.getHasOnlyProvedFiles();
    }

    /** The files that the head's restore brought back may be from before a widening, or be unproved. */
    public static void noteRevival(TableEdit table) {
        boolean mayBeNarrow = table.follows(CommandRules.RELEASE_0_5) && Definitions.edition(table.definition()) > 0;
        if (mayBeNarrow || mayHaveUnprovedFiles(table)) {
            long after = table.head().hasNarrowFiles()
                    ? table.head().getNarrowFiles().getAfterSnapshot()
                    : table.head().getSnapshotId() - 1;
            noteFilesAfter(table, after, mayBeNarrow);
        }
    }

    private static void noteFilesAfter(TableEdit table, long snapshotId, boolean mayBeNarrow) {
        boolean hadNarrow =
                table.head().hasNarrowFiles() && !table.head().getNarrowFiles().getAreOnlyUnproved();
        noteWidening(table);
        table.editHead()
                .getNarrowFilesBuilder()
                .setAfterSnapshot(snapshotId)
                .setAreOnlyUnproved(!mayBeNarrow && !hadNarrow);
    }

    /** Turning it off forgot the next look, which may have been for erasure or for a quiet partition. */
    public static void resumeCompaction(TableEdit table) {
        if (table.follows(CommandRules.RELEASE_0_5) && table.head().getSnapshotId() > 0) {
            table.row.setCompactDueMs(table.now.logTimeMs() + PAUSE_MS);
        }
    }

    public static void planCompaction(TableEdit table) {
        TableRow.Builder row = table.row;
        long nowMs = table.now.logTimeMs();
        long files = row.getUncompactedFiles();
        if (row.getCompactionDisabled() || table.isDropped()) {
            row.clearCompactDueMs().clearCompacting().clearCrowded();
            PartitionWaits.giveBack(table);
            return;
        }
        // Not at once, or the rewrite would overtake the next write of the program that widened the column.
        if (table.head().hasNarrowFiles()
                && !row.getCompacting()
                && table.head().getState() == TableState.LIVE) {
            row.setCompactDueMs(DueQueues.sooner(row.getCompactDueMs(), nowMs + PAUSE_MS));
        }
        if (files > 0) {
            row.setUncompactedSinceMs(DueQueues.sooner(row.getUncompactedSinceMs(), nowMs));
            if (!row.getCompacting() && table.head().getState() == TableState.LIVE) {
                boolean fast = nowMs - row.getUncompactedSinceMs() <= FAST_MS;
                boolean crowded = files >= (fast ? ENOUGH_FILES : CROWD_FILES);
                row.setCrowded(row.getCrowded() || crowded)
                        .setCompactDueMs(crowded ? DueQueues.sooner(row.getCompactDueMs(), nowMs) : nextTurnMs(table));
            }
        }
    }

    /** Each wait for a turn has limits of its own, or tables that started together would always fall due together. */
    private static long nextTurnMs(TableEdit table) {
        long nowMs = table.now.logTimeMs();
        long files = table.row.getUncompactedFiles();
        long sinceMs = table.row.getUncompactedSinceMs();
        long dueMs = table.row.getCompactDueMs();
        long draw = scatter(scatter(scatter(table.id.shard()) + table.id.serial()) + sinceMs);
        if (files > ENOUGH_FILES + Math.floorMod(draw, CROWD_FILES - ENOUGH_FILES)) {
            return DueQueues.sooner(dueMs, nowMs);
        }
        long latestMs = sinceMs + SHORTEST_WAIT_MS + Math.floorMod(draw, LONGEST_WAIT_MS - SHORTEST_WAIT_MS);
        if (files < ENOUGH_FILES) {
            return DueQueues.sooner(dueMs, latestMs);
        }
        // Files that keep coming put the turn off, but in steps, since each move rewrites the queue.
        boolean putOff = dueMs > nowMs && dueMs < nowMs + PAUSE_MS / 2;
        return DueQueues.sooner(putOff ? 0 : dueMs, Math.min(latestMs, nowMs + PAUSE_MS));
    }

    /** The same on every replica. */
    private static long scatter(long value) {
        return Hashing.murmur3_32_fixed().hashLong(value).padToLong();
    }
}
