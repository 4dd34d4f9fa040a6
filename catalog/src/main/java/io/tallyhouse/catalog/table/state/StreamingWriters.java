package io.tallyhouse.catalog.table.state;

import io.tallyhouse.catalog.table.proto.WriterMarkers;
import io.tallyhouse.model.catalog.Snapshot;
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

    static void mark(TableEdit table, String writerId, Snapshot snapshot) {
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
