package io.tallyhouse.catalog.commit;

import io.tallyhouse.catalog.CommandRules;
import io.tallyhouse.catalog.table.RowKind;
import io.tallyhouse.catalog.table.StoredMessages;
import io.tallyhouse.catalog.table.TableEdit;
import io.tallyhouse.catalog.table.TableView;
import io.tallyhouse.catalog.table.proto.WriterMarkers;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.Summaries;
import java.time.Duration;
import java.util.List;

/** Each streaming writer's last snapshot, kept past expiry so that a restored job does not write a batch again. */
public final class StreamingWriters {
    private static final int MAX_WRITERS = 100;
    private static final long MAX_AGE_MS = Duration.ofDays(90).toMillis();

    private StreamingWriters() {}

    public static List<Snapshot> markers(TableView table) {
        return stored(table).stream()
                .filter(marker -> marker.getUndoneBy() == 0)
                .map(WriterMarkers.Marker::getSnapshot)
                .toList();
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
        WriterMarkers.Builder markers = WriterMarkers.newBuilder().addAllMarkers(stored(table));
        for (WriterMarkers.Marker.Builder marker : markers.getMarkersBuilderList()) {
            long undoneBy = marker.getUndoneBy() == 0 ? restoreId : marker.getUndoneBy();
            boolean counted = marker.getSnapshot().getId() <= restoredId && restoredId < undoneBy;
            marker.setUndoneBy(counted ? 0 : undoneBy);
        }
        if (markers.getMarkersCount() > 0) {
            table.put(table.key(RowKind.WRITERS), markers.build().toByteArray());
        }
    }

    private static void mark(TableEdit table, String writerId, Snapshot snapshot) {
        List<WriterMarkers.Marker> others = stored(table).stream()
                .filter(marker -> !marker.getWriterId().equals(writerId))
                .filter(marker -> marker.getSnapshot().getTimestampMs() + MAX_AGE_MS > snapshot.getTimestampMs())
                .toList();
        table.put(
                table.key(RowKind.WRITERS),
                WriterMarkers.newBuilder()
                        .addAllMarkers(others.subList(Math.max(0, others.size() + 1 - MAX_WRITERS), others.size()))
                        .addMarkers(WriterMarkers.Marker.newBuilder()
                                .setWriterId(writerId)
                                .setSnapshot(snapshot))
                        .build()
                        .toByteArray());
    }

    /** It is read and written as bytes, since a parsed row would be cached at many times its size. */
    private static List<WriterMarkers.Marker> stored(TableView table) {
        byte[] row = table.get(table.key(RowKind.WRITERS));
        return row == null
                ? List.of()
                : StoredMessages.parse(WriterMarkers.parser(), row).getMarkersList();
    }
}
