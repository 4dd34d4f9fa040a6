package io.tallyhouse.catalog.machine.commit;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.machine.files.TableEdit;
import io.tallyhouse.catalog.machine.files.TableView;
import io.tallyhouse.catalog.machine.rows.DueQueues;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.machine.rows.ScannedRow;
import io.tallyhouse.catalog.machine.rows.StepBudget;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.tables.EventIdRow;
import io.tallyhouse.catalog.protocol.tables.EventIdsHead;
import io.tallyhouse.catalog.protocol.tables.TableReply;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.CountedEventId;
import io.tallyhouse.model.catalog.EventIdPage;
import io.tallyhouse.model.upgrade.Change;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The ids of the events that have landed lately, one row for each. They are written with their commit, so an attempt that
 * fails leaves none. An id counts while it has a landing that is within its window, and that no {@link Discards} have taken
 * from the head. See journal/design/duplicate-events.md.
 */
public final class EventIds {
    /** So an id's row lasts for up to one and a half windows, and sweeps look at it three times. */
    private static final int SWEEPS_PER_WINDOW = 2;

    /** More than those three looks, so that the sweep gains on the writers. */
    private static final int LOOKS_PER_STAGED_ID = 4;

    private static final int ROWS_PER_UNIT = 8;
    private static final int PAGE_ROWS = 2048;

    /** It bounds the row of an event that is discarded and replayed without end. */
    private static final int MAX_EARLIER_LANDINGS = 100;

    private EventIds() {}

    public static TableReply.Builder answer(TableView table, List<ByteString> digests) {
        TableReply.Builder reply = TableReply.newBuilder().addAllKnownEventIds(known(table, digests));
        return reply.getKnownEventIdsCount() > 0 && table.has(Change.EVENT_ID_LANDINGS)
                ? reply.setEventIdsAsOf(table.head().getSnapshotId())
                : reply;
    }

    /** Those that count, for a copy of the table, whose shard has another log time. */
    public static EventIdPage page(TableView table, ByteString from) {
        EventIdPage.Builder page = EventIdPage.newBuilder();
        Discards discards = new Discards(table);
        List<ScannedRow> rows =
                table.take(key(table, from).bytes(), table.key(RowKind.EVENT_ID).end(), PAGE_ROWS + 1);
        for (ScannedRow row : Iterables.limit(rows, PAGE_ROWS)) {
            inWindow(table, StoredMessages.parse(EventIdRow.parser(), row.value()))
                    .filter(landing -> discards.spare(landing.getSnapshotId()))
                    .findFirst()
                    .ifPresent(landing -> page.addIdsBuilder()
                            .setDigest(ByteString.copyFrom(row.suffix()))
                            .setUntilWallMs(table.now.wallTimeMs() + landing.getUntilMs() - table.now.logTimeMs()));
        }
        if (rows.size() > PAGE_ROWS) {
            page.setNext(ByteString.copyFrom(rows.getLast().suffix()));
        }
        return page.build();
    }

    static void adopt(TableEdit table, List<CountedEventId> ids) {
        for (CountedEventId id : ids) {
            long leftMs = id.getUntilWallMs() - table.now.wallTimeMs();
            long longestMs = Math.max(leftMs, table.row.getEventIds().getWindowMs());
            if (leftMs > 0) {
                remember(table, List.of(id.getDigest()), table.nextSnapshotId(), leftMs);
                table.row.getEventIdsBuilder().setWindowMs(longestMs);
            }
        }
    }

    static void requireUnknown(TableView table, List<ByteString> digests) {
        if (!known(table, digests).isEmpty()) {
            throw Failure.CONFLICT.because("the commit conflicts: another has landed one of its events");
        }
    }

    static void remember(TableEdit table, List<ByteString> digests, long snapshotId, long windowMs) {
        long untilMs = table.now.logTimeMs() + windowMs;
        EventIdRow landing = EventIdRow.newBuilder()
                .setSnapshotId(snapshotId)
                .setUntilMs(untilMs)
                .build();
        byte[] alone = landing.toByteArray();
        // With no discard, any earlier landing has had its window.
        boolean mayHaveLanded = table.row.getEventIds().getLastRestart() != 0 && table.has(Change.EVENT_ID_LANDINGS);
        for (ByteString digest : digests) {
            Key key = key(table, digest);
            table.put(key, mayHaveLanded ? withEarlier(table, key, landing) : alone);
        }
        EventIdsHead.Builder ids = table.row.getEventIdsBuilder();
        ids.setUntilMs(Math.max(ids.getUntilMs(), untilMs))
                .setWindowMs(windowMs)
                .setNextSweepMs(DueQueues.sooner(ids.getNextSweepMs(), untilMs));
        table.tidyBy(ids.getNextSweepMs() + 1);
        if (table.row.getLandingStage() != 0 && table.has(Change.EVENT_ID_LANDINGS)) {
            // No tidying sweeps while a staged commit lands.
            tidy(table, new StepBudget(Math.ceilDiv(LOOKS_PER_STAGED_ID * digests.size(), ROWS_PER_UNIT)));
        }
    }

    /** The positions of those that count. */
    private static List<Integer> known(TableView table, List<ByteString> digests) {
        List<Integer> known = new ArrayList<>();
        Discards discards = new Discards(table);
        for (int position = 0; position < digests.size(); position++) {
            EventIdRow id = table.find(key(table, digests.get(position)), EventIdRow.parser());
            if (id != null && inWindow(table, id).anyMatch(landing -> discards.spare(landing.getSnapshotId()))) {
                known.add(position);
            }
        }
        return known;
    }

    private static byte[] withEarlier(TableView table, Key key, EventIdRow landing) {
        EventIdRow.Builder row = landing.toBuilder();
        EventIdRow former = table.find(key, EventIdRow.parser());
        if (former != null) {
            inWindow(table, former)
                    .limit(MAX_EARLIER_LANDINGS)
                    .forEach(earlier -> row.addEarlier(earlier.toBuilder().clearEarlier()));
        }
        return row.build().toByteArray();
    }

    private static Stream<EventIdRow> inWindow(TableView table, EventIdRow id) {
        return Stream.concat(Stream.of(id), id.getEarlierList().stream())
                .filter(landing -> landing.getUntilMs() > table.now.logTimeMs());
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
            if (inWindow(table, StoredMessages.parse(EventIdRow.parser(), row.value()))
                    .findAny()
                    .isEmpty()) {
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
