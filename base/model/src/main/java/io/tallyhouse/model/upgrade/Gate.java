package io.tallyhouse.model.upgrade;

import io.tallyhouse.model.Failure;

/**
 * Says which changes are active. The answer can turn from false to true at any moment, so ask once for each decision, and
 * keep no answer. Nodes learn of a new level one by one, so a receiver accepts the new form without asking.
 */
public interface Gate {
    Level level();

    default boolean has(Change change) {
        return !level().isBelow(change.level());
    }

    /** Refuses a request that has no form at the active level. */
    default void require(Change change) {
        Level active = level();
        if (!active.has(change)) {
            throw Failure.UNSUPPORTED.because(
                    "%s needs level %d, and the cluster is at level %d. An operator can run `tallyhouse upgrade finalize` once every node has release %s"
                            .formatted(
                                    change.description(),
                                    change.level().number(),
                                    active.number(),
                                    change.level().release()));
        }
    }
}
