package io.tallyhouse.client;

import java.util.Map;

/**
 * A tenant's limits, and what it has used over the whole cluster since the answering node started.
 *
 * @param used by limit: the total cost for a rate, and the present count of connections and tables
 * @param slowdown what a maintenance backlog divides its limits on commits by
 */
public record Usage(Map<String, Long> limits, Map<String, Long> used, long refused, int slowdown) {}
