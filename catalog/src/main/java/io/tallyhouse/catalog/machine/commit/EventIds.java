package io.tallyhouse.catalog.machine.commit;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.machine.files.TableEdit;
import io.tallyhouse.catalog.machine.files.TableView;
import io.tallyhouse.catalog.machine.retention.TableTimers;
import io.tallyhouse.catalog.machine.rows.DueQueues;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.machine.rows.ScannedRow;
import io.tallyhouse.catalog.machine.rows.StepBudget;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.tables.EventIdRow;
import io.tallyhouse.catalog.protocol.tables.EventIdsHead;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.Summaries;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The ids of the events that have landed lately, one row for each. They are written with their commit, so an attempt that
 * fails leaves none. One counts until its window ends, or a restore or an emptying of the table takes its event away.
 */
public final class EventIds {
    /** So an id's row lasts for up to one and a half windows, and sweeps look at it three times. */
    private static final int SWEEPS_PER_WINDOW = 2;

    private static final int ROWS_PER_UNIT = 8;

    private EventIds() {}

    /** The positions of those that count. */
    public static List<Integer> known(TableView table, List<ByteString> digests) {
        List<Integer> known = new ArrayList<>();
        Map<Long, Boolean> builtOn = new HashMap<>();
        long lastRestart = table.row.getEventIds().getLastRestart();
        for (int position = 0; position < digests.size(); position++) {
            EventIdRow id = table.find(key(table, digests.get(position)), EventIdRow.parser());
            if (id != null
                    && id.getUntilMs() > table.now.logTimeMs()
                    && id.getSnapshotId() <= table.head().getSnapshotId()
                    && (id.getSnapshotId() >= lastRestart
                            || builtOn.computeIfAbsent(
                                    id.getSnapshotId(),
                                    landed -> RestoreLinks.baseUpTo(table, RowKind.EVENT_ID_RESTART, landed)
                                            == landed))) {
                known.add(position);
            }
        }
        return known;
    }

    static void requireUnknown(TableView table, List<ByteString> digests) {
        if (!known(table, digests).isEmpty()) {
            throw Failure.CONFLICT.because("the commit conflicts: another has landed one of its events");
        }
    }

    static void remember(TableEdit table, List<ByteString> digests, long snapshotId, long windowMs) {
        long untilMs = table.now.logTimeMs() + windowMs;
        byte[] row = EventIdRow.newBuilder()
                .setSnapshotId(snapshotId)
                .setUntilMs(untilMs)
                .build()
                .toByteArray();
        digests.forEach(digest -> table.put(key(table, digest), row));
        EventIdsHead.Builder ids = table.row.getEventIdsBuilder();
        ids.setUntilMs(Math.max(ids.getUntilMs(), untilMs))
                .setWindowMs(windowMs)
                .setNextSweepMs(DueQueues.sooner(ids.getNextSweepMs(), untilMs));
        table.tidyBy(ids.getNextSweepMs() + 1);
    }

    static void afterSnapshot(TableEdit table, Snapshot snapshot) {
        if (table.row.hasEventIds() && Summaries.builtOn(snapshot) != snapshot.getId() - 1) {
            EventIdsHead.Builder ids = table.row.getEventIdsBuilder().setLastRestart(snapshot.getId());
            RestoreLinks.link(table, RowKind.EVENT_ID_RESTART, snapshot.getId(), Summaries.builtOn(snapshot));
            TableTimers.deleteRowAt(
                    table, ids.getUntilMs(), RestoreLinks.key(table, RowKind.EVENT_ID_RESTART, snapshot.getId()));
        }
    }

    /** Deletes the rows of ids whose windows have ended. No answer depends on how far it has come. */
    public static void tidy(TableEdit table, StepBudget budget) {
        if (!table.row.hasEventIds()) {
            return;
        }
        EventIdsHead.Builder ids = table.row.getEventIdsBuilder();
        long nowMs = table.now.logTimeMs();
        if (ids.getSweepBeganMs() == 0 && ids.getNextSweepMs() < nowMs) {
            ids.setSweepBeganMs(nowMs).setNextSweepMs(nowMs + ids.getWindowMs() / SWEEPS_PER_WINDOW);
        }
        if (ids.getSweepBeganMs() != 0) {
            if (!sweep(table, ids, budget)) {
                return;
            }
            if (ids.getUntilMs() <= ids.getSweepBeganMs()) {
                table.row.clearEventIds();
                return;
            }
            ids.clearSweepBeganMs().clearSweepFrom();
        }
        table.tidyBy(Math.max(nowMs, ids.getNextSweepMs()) + 1);
    }

    /** Returns whether it has come to the end. If not, it has spent the budget. */
    private static boolean sweep(TableEdit table, EventIdsHead.Builder ids, StepBudget budget) {
        int most = budget.left() * ROWS_PER_UNIT;
        List<ScannedRow> rows = table.take(
                key(table, ids.getSweepFrom()).bytes(),
                table.key(RowKind.EVENT_ID).end(),
                most + 1);
        for (ScannedRow row : rows.subList(0, Math.min(most, rows.size()))) {
            if (StoredMessages.parse(EventIdRow.parser(), row.value()).getUntilMs() <= table.now.logTimeMs()) {
                table.delete(row);
            }
        }
        budget.spend(rows.size() / ROWS_PER_UNIT);
        if (rows.size() > most) {
            ids.setSweepFrom(ByteString.copyFrom(rows.getLast().suffix()));
        }
        return rows.size() <= most;
    }

    private static Key key(TableView table, ByteString digest) {
        return table.key(RowKind.EVENT_ID).add(digest.toByteArray());
    }
}
