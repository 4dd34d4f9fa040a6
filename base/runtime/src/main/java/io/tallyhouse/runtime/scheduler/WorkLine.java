package io.tallyhouse.runtime.scheduler;

/**
 * One tenant's long work of one kind. Lines take turns, so a burst of one kind holds up none of the tenant's others.
 *
 * @param bringsMore whether further requests follow each, as they do a table's load. Such work starts behind other light
 *     work, so that a burst's first engines finish before its last have begun
 */
public record WorkLine(int tenant, String kind, boolean bringsMore) {
    public WorkLine(int tenant, String kind) {
        this(tenant, kind, false);
    }
}
