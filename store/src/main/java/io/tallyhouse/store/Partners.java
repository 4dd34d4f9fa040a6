package io.tallyhouse.store;

import com.google.common.collect.Sets;
import java.util.Set;
import java.util.function.Consumer;

/** Keeps one follower running for each of this node's partners, as they come and go. */
final class Partners {
    private final Coordinator coordinator;
    private final Jobs jobs;
    private final StoreMetrics metrics;
    private final Consumer<String> startFollower;
    private Set<String> followed = Set.of();

    Partners(Coordinator coordinator, Jobs jobs, StoreMetrics metrics, Consumer<String> startFollower) {
        this.coordinator = coordinator;
        this.jobs = jobs;
        this.metrics = metrics;
        this.startFollower = startFollower;
    }

    static String jobFor(String partner) {
        return "follow-" + partner;
    }

    void follow() {
        Set<String> partners = coordinator.partners();
        Sets.difference(partners, followed).forEach(startFollower);
        for (String former : Sets.difference(followed, partners)) {
            jobs.stop(jobFor(former));
            metrics.forgetPartner(former);
        }
        followed = partners;
    }
}
