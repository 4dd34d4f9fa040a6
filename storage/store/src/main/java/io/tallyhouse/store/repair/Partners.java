package io.tallyhouse.store.repair;

import com.google.common.collect.Sets;
import io.tallyhouse.store.Jobs;
import io.tallyhouse.store.StoreMetrics;
import io.tallyhouse.store.agreement.Coordinator;
import java.util.Set;
import java.util.function.Consumer;

/** Keeps one follower running for each of this node's partners, as they come and go. */
public final class Partners {
    private final Coordinator coordinator;
    private final Jobs jobs;
    private final StoreMetrics metrics;
    private final Consumer<String> startFollower;
    private Set<String> followed = Set.of();

    public Partners(Coordinator coordinator, Jobs jobs, StoreMetrics metrics, Consumer<String> startFollower) {
        this.coordinator = coordinator;
        this.jobs = jobs;
        this.metrics = metrics;
        this.startFollower = startFollower;
    }

    public static String jobFor(String partner) {
        return "follow-" + partner;
    }

    public void follow() {
        Set<String> partners = coordinator.partners();
        Sets.difference(partners, followed).forEach(startFollower);
        for (String former : Sets.difference(followed, partners)) {
            jobs.stop(jobFor(former));
            metrics.forgetPartner(former);
        }
        followed = partners;
    }
}
