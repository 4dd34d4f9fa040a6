package io.tallyhouse.node.client;

import io.tallyhouse.client.Admin;
import io.tallyhouse.client.ClusterStatus;
import java.time.Duration;
import java.util.function.Predicate;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** Lets a command that changes the cluster wait for the moves that follow. */
final class Waiting {
    private static final Duration POLL = Duration.ofMillis(500);

    @Option(names = "--wait", scope = ScopeType.INHERIT, description = "Return only when the cluster has settled.")
    boolean wanted;

    /** @param shown whether the node that answered has heard of the change */
    void until(Admin admin, Predicate<ClusterStatus> shown) throws InterruptedException {
        while (wanted && !shown.and(ClusterStatus::settled).test(admin.cluster())) {
            Thread.sleep(POLL);
        }
    }
}
