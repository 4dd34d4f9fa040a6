package io.tallyhouse.store.repair;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.tallyhouse.store.agreement.Coordinator;
import io.tallyhouse.store.disk.StoreDisk;
import io.tallyhouse.store.format.DiskState;
import io.tallyhouse.store.format.NextGeneration;
import io.tallyhouse.store.format.Report;
import io.tallyhouse.store.format.Request;
import io.tallyhouse.store.format.Standing;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * A mistaken vouch gives up what only the silent nodes had decided, as a rebuild does. So the nodes that answer begin a
 * generation, and the others must {@linkplain MissedRebuild give way} to it. That waits for a quorum of every group, which
 * has all that was decided if the vouch is true.
 */
public record VouchedGeneration(StoreDisk disk, Coordinator coordinator) {
    public CompletableFuture<?> enter(NextGeneration next) {
        return disk.writer().submit(0, batch -> {
            if (batch.state().getGeneration() >= next.getFrom()) {
                MissedRebuild.enter(next.getTo(), batch.state());
            }
        });
    }

    public void beginIfOwed(PartnerPoller poller) {
        DiskState state = disk.index().state();
        if (!state.getOwesGeneration()) {
            return;
        }
        String self = coordinator.peers().self();
        Map<String, Report> heard = Maps.filterValues(poller.reports(), report -> !report.getBadDisk());
        Set<String> intact = Sets.union(
                Set.of(self),
                Maps.filterValues(heard, report -> report.getStanding() != Standing.LOST)
                        .keySet());
        if (!coordinator.placement().holderSetsOf(self).stream()
                .allMatch(holders -> holders.isQuorum(intact::contains))) {
            return;
        }
        Set<String> silent = Sets.difference(coordinator.partners(), heard.keySet());
        if (silent.isEmpty() || begin(state.getGeneration(), silent, intact)) {
            disk.writer().commit(batch -> batch.state().clearOwesGeneration());
        }
    }

    /** A paused node would find the order in its socket, so the silent are sent none. */
    private boolean begin(long from, Set<String> silent, Set<String> needed) {
        coordinator.ballots().observe(from);
        NextGeneration.Builder next = NextGeneration.newBuilder()
                .setFrom(from)
                .setTo(coordinator.ballots().next());
        return coordinator
                .peers()
                .askAll(
                        Sets.difference(coordinator.placement().nodes(), silent),
                        Request.newBuilder().setNextGeneration(next).build())
                .awaitUntil(
                        answers -> answers.keySet().containsAll(needed),
                        coordinator.timeout().toNanos());
    }
}
