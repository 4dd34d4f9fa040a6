package io.tallyhouse.catalog.table.state;

import io.tallyhouse.catalog.table.proto.WriterMarkers;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.Summaries;
import java.time.Duration;
import java.util.List;

/** Each streaming writer's last snapshot, kept past expiry so that a restored job does not write a batch again. */
final class StreamingWriters {
    private static final int MAX_WRITERS = 100;
    private static final long MAX_AGE_MS = Duration.ofDays(90).toMillis();

    private StreamingWriters() {}

    static List<Snapshot> markers(TableView table) {
        return stored(table).stream().map(WriterMarkers.Marker::getSnapshot).toList();
    }

    /** @param writerId empty unless a streaming writer made the snapshot */
    static void afterSnapshot(TableEdit table, String writerId, Snapshot snapshot) {
        long restoredId = Summaries.restoredId(snapshot);
        if (restoredId != 0 && table.policy.getRules() >= 2) {
            forgetAfter(table, restoredId);
        }
        if (!writerId.isEmpty()) {
            mark(table, writerId, snapshot);
        }
    }

    private static void forgetAfter(TableEdit table, long snapshotId) {
        List<WriterMarkers.Marker> markers = stored(table);
        List<WriterMarkers.Marker> kept = markers.stream()
                .filter(marker -> marker.getSnapshot().getId() <= snapshotId)
                .toList();
        if (kept.size() < markers.size()) {
            table.put(
                    table.key(RowKind.WRITERS),
                    WriterMarkers.newBuilder().addAllMarkers(kept).build());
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
                        .build());
    }

    private static List<WriterMarkers.Marker> stored(TableView table) {
        WriterMarkers markers = table.find(table.key(RowKind.WRITERS), WriterMarkers.parser());
        return markers == null ? List.of() : markers.getMarkersList();
    }
}
