package io.tallyhouse.model;

import java.time.Instant;
import java.util.List;

/**
 * How a part that lost a majority of its disks would go on.
 *
 * @param part named as in {@link Stoppage}
 * @param sources the nodes whose copies it would go on from; none if it would start again empty
 * @param lastWrite of the newest write that those copies hold; any that was acknowledged later is lost
 * @param unheard nodes that did not answer, and may hold a better copy
 */
public record RebuildPlan(String part, List<String> sources, Instant lastWrite, List<String> unheard) {
    public RebuildPlan {
        sources = List.copyOf(sources);
        unheard = List.copyOf(unheard);
    }

    /** Refuses to lose more than the operator has accepted. */
    public RebuildPlan noOlderThan(Instant accepted) {
        if (lastWrite.isBefore(accepted)) {
            throw Failure.CONFLICT.because(
                    "the best copy of %s is now older than in the plan that was confirmed, so nothing was rebuilt from it"
                            .formatted(part));
        }
        return this;
    }
}
