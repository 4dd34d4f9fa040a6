package io.tallyhouse.store.repair;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RebuildPlan;
import io.tallyhouse.store.Reporter;
import io.tallyhouse.store.agreement.BallotClock;
import io.tallyhouse.store.agreement.Coordinator;
import io.tallyhouse.store.agreement.Holders;
import io.tallyhouse.store.agreement.PeerReplies;
import io.tallyhouse.store.agreement.Placement;
import io.tallyhouse.store.format.Rebuild;
import io.tallyhouse.store.format.Report;
import io.tallyhouse.store.format.Request;
import io.tallyhouse.store.format.Response;
import io.tallyhouse.store.format.Standing;
import java.time.Instant;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/** An operator's way on when groups are stopped: each recovering node copies from all that answer. */
public record StoreRebuilder(Coordinator coordinator) {
    /** A receipt must count as older than the rebuild even if the node that timed it was a little ahead. */
    private static final long UNHEARD_LEAD = 10 * BallotClock.SECOND;

    public Optional<RebuildPlan> plan() {
        return planFrom(survey());
    }

    public boolean serves() {
        Map<String, Report> current = Maps.filterValues(survey(), report -> report.getStanding() == Standing.CURRENT);
        Placement placement = coordinator.placement();
        return placement.nodes().stream()
                .flatMap(node -> placement.holderSetsOf(node).stream())
                .allMatch(holders -> holders.isQuorum(current::containsKey));
    }

    /** Returns once every node that answered has taken the order. They then catch up as after any restart. */
    public Optional<RebuildPlan> rebuild(Instant accepted) {
        Map<String, Report> reports = survey();
        Optional<RebuildPlan> plan = planFrom(reports).map(found -> found.noOlderThan(accepted));
        plan.ifPresent(chosen -> {
            Request order = Request.newBuilder()
                    .setRebuild(Rebuild.newBuilder()
                            .addAllUnheard(chosen.unheard())
                            .setBallot(coordinator.ballots().next() + UNHEARD_LEAD))
                    .build();
            coordinator
                    .peers()
                    .askAll(reports.keySet(), order)
                    .gather(reports.size(), coordinator.timeout().toNanos());
        });
        return plan;
    }

    /** Gives a node that has only just begun to wait the time to recover, or to call itself stopped. */
    private Map<String, Report> survey() {
        long timeoutNanos = coordinator.timeout().toNanos();
        for (long startNanos = System.nanoTime(); ; LockSupport.parkNanos(PartnerPoller.PAUSE.toNanos())) {
            PeerReplies replies =
                    coordinator.peers().askAll(coordinator.placement().nodes(), PartnerPoller.question());
            replies.awaitUntil(_ -> false, timeoutNanos);
            Map<String, Report> reports = Maps.transformValues(replies.answers(), Response::getReport);
            if (reports.values().stream().anyMatch(Report::hasStop)
                    || reports.values().stream().noneMatch(Report::getWaiting)
                    || System.nanoTime() - startNanos > 2 * timeoutNanos) {
                return reports;
            }
        }
    }

    private Optional<RebuildPlan> planFrom(Map<String, Report> reports) {
        Placement placement = coordinator.placement();
        Set<String> concerned = new HashSet<>();
        for (String stopped : Maps.filterValues(reports, Report::hasStop).keySet()) {
            for (Holders holders : placement.holderSetsOf(stopped)) {
                requireMajority(holders, reports);
                concerned.addAll(holders.all());
            }
        }
        if (concerned.isEmpty()) {
            return Optional.empty();
        }
        Map<String, Report> sources =
                Maps.filterValues(Maps.filterKeys(reports, concerned::contains), Report::getHasVoted);
        long lastWriteMs = sources.values().stream()
                .mapToLong(Report::getNewestWriteMs)
                .max()
                .orElse(0);
        return Optional.of(new RebuildPlan(
                Reporter.PART,
                sources.keySet().stream().sorted().toList(),
                Instant.ofEpochMilli(lastWriteMs),
                Sets.difference(placement.nodes(), reports.keySet()).stream()
                        .sorted()
                        .toList()));
    }

    private static void requireMajority(Holders holders, Map<String, Report> reports) {
        if (!holders.isQuorum(reports::containsKey)) {
            throw Failure.UNAVAILABLE.because(
                    "the store can be rebuilt only when a majority of %s answer; start them, with empty disks if need be"
                            .formatted(String.join(", ", holders.all())));
        }
    }
}
