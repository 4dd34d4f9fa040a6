package io.tallyhouse.bench.iceberg;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.util.JsonUtil;

/** Makes up snapshots that change nothing, and are as long in a table's metadata as real ones. */
final class Successors {
    /** Tallyhouse keeps the smaller ids for native commits. */
    private static final long MIN_ID = 1L << 32;

    private Successors() {}

    /** A child with its parent's manifest list and summary. */
    static Snapshot of(Snapshot parent) {
        return SnapshotParser.fromJson(JsonUtil.parse(SnapshotParser.toJson(parent), ObjectNode.class::cast)
                .put("snapshot-id", ThreadLocalRandom.current().nextLong(MIN_ID, Long.MAX_VALUE))
                .put("parent-snapshot-id", parent.snapshotId())
                .put("sequence-number", parent.sequenceNumber() + 1)
                .put("timestamp-ms", System.currentTimeMillis())
                .toString());
    }
}
