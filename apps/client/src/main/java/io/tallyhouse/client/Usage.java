package io.tallyhouse.client;

import java.util.List;
import java.util.Map;

/**
 * A tenant's limits, and what it has used over the whole cluster since the answering node started.
 *
 * @param used by limit: the total cost for a rate, and the present count of connections and tables
 * @param slowdown what a maintenance backlog divides its limits on commits by
 * @param recentRefusals newest first
 */
public record Usage(
        Map<String, Long> limits, Map<String, Long> used, long refused, int slowdown, List<Refusal> recentRefusals) {
    /** The latest of {@code count} requests that failed with one status and cause. */
    public record Refusal(String requestId, long atMs, String request, int status, String cause, long count) {}
}
