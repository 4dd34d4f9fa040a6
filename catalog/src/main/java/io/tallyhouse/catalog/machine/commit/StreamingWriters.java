package io.tallyhouse.catalog.machine.commit;

import io.tallyhouse.catalog.machine.files.TableEdit;
import io.tallyhouse.catalog.machine.files.TableView;
import io.tallyhouse.catalog.machine.retention.Garbage;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.protocol.CommandRules;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.tables.WriterMarkers;
import io.tallyhouse.catalog.protocol.tables.WriterMarkers.Marker;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.Summaries;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Each streaming writer's last snapshot, kept past expiry so that a restored job does not write a batch again. */
public final class StreamingWriters {
    private static final int MAX_WRITERS = 100;
    private static final long MAX_AGE_MS = Duration.ofDays(90).toMillis();

    private StreamingWriters() {}

    public static List<Snapshot> markers(TableView table) {
        return stored(table).stream()
                .filter(marker -> marker.getUndoneBy() == 0)
                .map(Marker::getSnapshot)
                .toList();
    }

    /** A writer's last commit from before others pushed it off that list, unless a restore has undone it. */
    public static Optional<Snapshot> displaced(TableView table, String writerId) {
        byte[] row = table.get(table.key(RowKind.DISPLACED_MARKER).add(writerId));
        if (row == null) {
            return Optional.empty();
        }
        Marker marker = StoredMessages.parse(Marker.parser(), row);
        long base = RestoreLinks.baseUpTo(table, RowKind.RESTORE, marker.getDisplacedBy());
        return (from(marker) <= base && base < until(marker, Long.MAX_VALUE)
                        ? Optional.of(marker)
                        : former(table, writerId, base))
                .map(Marker::getSnapshot);
    }

    /** @param writerId empty unless a streaming writer made the snapshot */
    static void afterSnapshot(TableEdit table, String writerId, Snapshot snapshot) {
        if (table.follows(CommandRules.RELEASE_0_3)) {
            Summaries.restoredId(snapshot).ifPresent(restoredId -> restore(table, restoredId, snapshot.getId()));
        }
        if (!writerId.isEmpty()) {
            mark(table, writerId, snapshot);
        }
    }

    /** Only the commits that counted at the restored snapshot count again. */
    private static void restore(TableEdit table, long restoredId, long restoreId) {
        if (!table.take(table.key(RowKind.DISPLACED_MARKER), 1).isEmpty()) {
            RestoreLinks.link(table, RowKind.RESTORE, restoreId, restoredId);
        }
        List<Marker> markers = new ArrayList<>();
        for (Marker last : stored(table)) {
            markers.add(afterRestore(table, last, restoredId, restoreId));
        }
        if (!markers.isEmpty()) {
            markers.sort(Comparator.comparingLong(marker -> marker.getSnapshot().getId()));
            table.put(
                    table.key(RowKind.WRITERS),
                    WriterMarkers.newBuilder().addAllMarkers(markers).build().toByteArray());
        }
    }

    private static Marker afterRestore(TableEdit table, Marker last, long restoredId, long restoreId) {
        boolean counted = from(last) <= restoredId && restoredId < until(last, restoreId);
        if (counted && last.getUndoneBy() == 0) {
            return last;
        }
        Optional<Marker> then = counted ? Optional.of(last) : former(table, last.getWriterId(), restoredId);
        if (then.isEmpty()) {
            return last.toBuilder().setUndoneBy(until(last, restoreId)).build();
        }
        retire(table, last, restoreId);
        return then.get().toBuilder().clearUndoneBy().setRestoredBy(restoreId).build();
    }

    private static Optional<Marker> former(TableView table, String writerId, long snapshotId) {
        return table
                .take(
                        formerKey(table, writerId).addLong(snapshotId + 1).bytes(),
                        formerKey(table, writerId).end(),
                        1)
                .stream()
                .map(row -> StoredMessages.parse(Marker.parser(), row.value()))
                .filter(marker -> from(marker) <= snapshotId)
                .findFirst();
    }

    /** A marker that another replaces is kept while a snapshot at which it counted can be restored. */
    private static void retire(TableEdit table, Marker marker, long replacedBy) {
        long until = until(marker, replacedBy);
        Key key = formerKey(table, marker.getWriterId()).addLong(until);
        table.put(key, marker.toByteArray());
        Garbage.retireMarker(table, key, from(marker), until);
    }

    private static long from(Marker marker) {
        return Math.max(marker.getSnapshot().getId(), marker.getRestoredBy());
    }

    private static long until(Marker marker, long latest) {
        return marker.getUndoneBy() == 0 ? latest : marker.getUndoneBy();
    }

    private static Key formerKey(TableView table, String writerId) {
        return table.key(RowKind.FORMER_MARKER).addInt(writerId.length()).add(writerId);
    }

    private static void mark(TableEdit table, String writerId, Snapshot snapshot) {
        List<Marker> markers = stored(table);
        markers.stream()
                .filter(marker -> marker.getWriterId().equals(writerId))
                .forEach(marker -> retire(table, marker, snapshot.getId()));
        boolean forgetsNone = table.follows(CommandRules.RELEASE_0_5);
        List<Marker> others = markers.stream()
                .filter(marker -> !marker.getWriterId().equals(writerId))
                .filter(marker ->
                        forgetsNone || marker.getSnapshot().getTimestampMs() + MAX_AGE_MS > snapshot.getTimestampMs())
                .toList();
        if (forgetsNone && others.size() == MAX_WRITERS) {
            Marker oldest = others.getFirst();
            table.put(
                    table.key(RowKind.DISPLACED_MARKER).add(oldest.getWriterId()),
                    oldest.toBuilder().setDisplacedBy(snapshot.getId()).build().toByteArray());
        }
        table.put(
                table.key(RowKind.WRITERS),
                WriterMarkers.newBuilder()
                        .addAllMarkers(others.subList(Math.max(0, others.size() + 1 - MAX_WRITERS), others.size()))
                        .addMarkers(Marker.newBuilder().setWriterId(writerId).setSnapshot(snapshot))
                        .build()
                        .toByteArray());
    }

    /** It is read and written as bytes, since a parsed row would be cached at many times its size. */
    private static List<Marker> stored(TableView table) {
        byte[] row = table.get(table.key(RowKind.WRITERS));
        return row == null
                ? List.of()
                : StoredMessages.parse(WriterMarkers.parser(), row).getMarkersList();
    }
}
