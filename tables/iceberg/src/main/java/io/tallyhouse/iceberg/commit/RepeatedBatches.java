package io.tallyhouse.iceberg.commit;

import com.google.common.primitives.Longs;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.Tables;
import java.util.Map;
import java.util.Optional;

/**
 * Spark skips a batch if it finds a commit of its query with that number or a later one. A load lists only the latest writers, so
 * this does the same for the others. Flink and Kafka Connect send their old files again, which the catalog refuses.
 */
record RepeatedBatches(Tables tables, TableId table) {
    private static final String EPOCH = "spark.sql.streaming.epochId";

    void emptyIfRepeated(SnapshotDraft.Builder draft) {
        Optional<Long> epoch = epoch(draft.getSummaryMap());
        if (epoch.isPresent()
                && tables.displacedMarker(table, draft.getWriterId())
                        .flatMap(last -> epoch(last.getSummaryMap()))
                        .filter(last -> epoch.get() <= last)
                        .isPresent()) {
            draft.setOperation(Operation.APPEND).clearAdd().clearRemove();
        }
    }

    private static Optional<Long> epoch(Map<String, String> summary) {
        return Optional.ofNullable(summary.get(EPOCH)).map(Longs::tryParse);
    }
}
