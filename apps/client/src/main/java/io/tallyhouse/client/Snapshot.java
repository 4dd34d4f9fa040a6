package io.tallyhouse.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One commit in a table's history.
 *
 * @param actor the credential or person that made it; null for upkeep, and before level 6
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Snapshot(
        long snapshotId,
        long timestampMs,
        String operation,
        @Nullable String actor,
        Map<String, String> summary) {}
