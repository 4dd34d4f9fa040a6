package io.tallyhouse.cli.admin;

import io.tallyhouse.cli.UnfinishedException;
import io.tallyhouse.client.Admin;
import io.tallyhouse.client.ClusterStatus;
import io.tallyhouse.model.RequestException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** Lets a command that changes the cluster wait for the moves that follow. */
final class WaitOptions {
    private static final Duration POLL = Duration.ofMillis(500);

    @Option(names = "--wait", scope = ScopeType.INHERIT, description = "Return only when the cluster has settled.")
    boolean wanted;

    /** @param shown whether the node that answered has heard of the change */
    void until(Admin admin, Predicate<ClusterStatus> shown) throws InterruptedException {
        untilDone(admin, shown.and(ClusterStatus::settled));
    }

    void untilDone(Admin admin, Predicate<ClusterStatus> isDone) throws InterruptedException {
        if (wanted) {
            until(() -> isDone.test(admin.cluster()));
        }
    }

    /** Waits for the end of a change that has been decided. */
    static void until(BooleanSupplier hasEnded) throws InterruptedException {
        try {
            while (!hasEnded.getAsBoolean()) {
                Thread.sleep(POLL);
            }
        } catch (RequestException failed) {
            throw UnfinishedException.after("the change is decided, and goes on", failed);
        }
    }
}
