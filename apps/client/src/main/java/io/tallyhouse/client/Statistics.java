package io.tallyhouse.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Totals over the head's files. */
public record Statistics(
        long snapshotId,
        long totalRecords,
        long totalFilesSize,
        long totalDataFiles,
        long totalDeleteFiles,
        List<Column> columns) {

    /** Bounds are Iceberg's JSON single values. They only widen, so they may be wider than the rows that are left. */
    public record Column(
            int fieldId,
            String name,
            @Nullable Long nullCount,
            @Nullable JsonNode lowerBound,
            @Nullable JsonNode upperBound) {}
}
