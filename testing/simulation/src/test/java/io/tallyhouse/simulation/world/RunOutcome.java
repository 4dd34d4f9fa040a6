package io.tallyhouse.simulation.world;

import java.util.Map;
import java.util.Optional;

/**
 * How one run went.
 *
 * @param digest a hash of the time and order of every event
 */
public record RunOutcome(Optional<String> violation, long digest, Map<String, Long> counts) {}
