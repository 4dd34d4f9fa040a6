package io.tallyhouse.iceberg.commit;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.tallyhouse.iceberg.metadata.SnapshotIds;
import io.tallyhouse.iceberg.metadata.WriterKeys;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Snapshot;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.Summaries;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Takes from an engine's snapshot all but its files. Its timestamp is dropped, since its clock is not to be trusted. */
final class SnapshotDrafts {
    /** Summary keys that the catalog computes, that count manifests which we do not keep, or that only steer the commit. */
    private static final Set<String> DROPPED_KEYS = Sets.union(
            Summaries.of(Snapshot.getDefaultInstance()).keySet(),
            Set.of("manifests-created", "manifests-kept", "manifests-replaced", Summaries.DISCARDS_LATER_ROWS));

    private SnapshotDrafts() {}

    static SnapshotDraft.Builder describing(org.apache.iceberg.Snapshot snapshot) {
        if (snapshot.manifestListLocation() == null) {
            throw Failure.INVALID.because("a snapshot needs a manifest-list");
        }
        Map<String, String> summary = Objects.requireNonNullElse(snapshot.summary(), Map.of());
        return SnapshotDraft.newBuilder()
                .setOperation(operation(snapshot))
                .setAlias(alias(snapshot))
                .setWriterId(WriterKeys.writerId(summary))
                .putAllSummary(Maps.filterKeys(summary, key -> !DROPPED_KEYS.contains(key)));
    }

    private static Operation operation(org.apache.iceberg.Snapshot snapshot) {
        return switch (String.valueOf(snapshot.operation())) {
            case "append" -> Operation.APPEND;
            case "overwrite" -> Operation.OVERWRITE;
            case "delete" -> Operation.DELETE;
            case "replace" -> Operation.REPLACE;
            default -> throw Failure.INVALID.because("a snapshot's operation is append, overwrite, delete or replace");
        };
    }

    private static long alias(org.apache.iceberg.Snapshot snapshot) {
        if (snapshot.snapshotId() == snapshot.sequenceNumber()) {
            return 0;
        }
        if (snapshot.snapshotId() < SnapshotIds.MIN_ALIAS
                || (snapshot.sequenceNumber() >= SnapshotIds.MIN_ALIAS
                        && Math.abs(snapshot.snapshotId() - snapshot.sequenceNumber()) < SnapshotIds.MIN_ALIAS)) {
            throw Failure.INVALID.because(
                    "snapshot id %d could collide with the table's own: use the sequence number, or a random id of at least %d"
                            .formatted(snapshot.snapshotId(), SnapshotIds.MIN_ALIAS));
        }
        return snapshot.snapshotId();
    }
}
