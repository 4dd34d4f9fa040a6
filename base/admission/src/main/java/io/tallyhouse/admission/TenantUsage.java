package io.tallyhouse.admission;

import java.util.Map;

/**
 * One tenant over the whole cluster, as far as this node has heard since it started.
 *
 * @param used the total cost under each rate, and the connections open now
 * @param refused requests that were told to try again later
 * @param slowdown what its commits' cost is multiplied by, for its maintenance backlog
 */
public record TenantUsage(Map<Limit, Long> used, long refused, int slowdown) {}
