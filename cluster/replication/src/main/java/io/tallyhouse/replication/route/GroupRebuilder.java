package io.tallyhouse.replication.route;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RebuildPlan;
import io.tallyhouse.replication.replica.Hearing;
import io.tallyhouse.replication.replica.Probes;
import io.tallyhouse.replication.wire.Probe;
import io.tallyhouse.replication.wire.Standing;
import io.tallyhouse.transport.Service;
import io.tallyhouse.transport.Transport;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Finds the best copy of a stopped group, from any node, and has its holder start the group again from it. */
record GroupRebuilder(Probe probe, List<String> nodes, Transport transport) {
    /** The source reads all its rows before it answers. The call fails at once if its node dies. */
    private static final Duration TIMEOUT = Duration.ofHours(1);

    CompletableFuture<Optional<RebuildPlan>> plan() {
        return hear().thenApply(this::planFrom);
    }

    CompletableFuture<Optional<RebuildPlan>> rebuild(Instant accepted, boolean resume) {
        Probe order = probe.toBuilder().setRebuild(true).setResume(resume).build();
        return hear().thenCompose(heard -> {
            Optional<RebuildPlan> plan = planFrom(heard).map(found -> found.noOlderThan(accepted));
            return plan.isEmpty()
                    ? completedFuture(plan)
                    : transport
                            .call(
                                    heard.seed().orElseThrow().getSelf().getNode(),
                                    Service.RAFT,
                                    order.toByteString(),
                                    TIMEOUT)
                            .thenApply(_ -> plan);
        });
    }

    private CompletableFuture<Hearing> hear() {
        return hearAlso(nodes, List.of(), List.of());
    }

    /** A replica asks every member that it learns of, and refuses to be the source if one of them has a better copy. */
    private CompletableFuture<Hearing> hearAlso(List<String> next, List<String> askedBefore, List<Standing> answered) {
        List<String> asked = Stream.concat(askedBefore.stream(), next.stream()).toList();
        return Probes.ask(transport, next, probe).thenCompose(answers -> {
            Hearing heard = new Hearing(
                    Stream.concat(answered.stream(), answers.stream()).toList());
            List<String> unasked =
                    heard.namedNodes().filter(node -> !asked.contains(node)).toList();
            return unasked.isEmpty() || heard.leader().isPresent()
                    ? completedFuture(heard)
                    : hearAlso(unasked, asked, heard.standings());
        });
    }

    private Optional<RebuildPlan> planFrom(Hearing heard) {
        return heard.seed()
                .filter(seed -> seed.getStopped() && heard.leader().isEmpty())
                .map(seed -> planFrom(seed, heard));
    }

    private RebuildPlan planFrom(Standing best, Hearing heard) {
        int group = probe.getGroup();
        List<String> unheard = heard.silentAmong(nodes);
        if (!heard.hasMajorityOf(nodes)) {
            throw Failure.CONFLICT.because(
                    "%s can be rebuilt only while most of its nodes run. Start more of %s, with empty disks if need be."
                            .formatted(Hearing.partName(group), String.join(", ", unheard)));
        }
        heard.objectionTo(best).ifPresent(reason -> {
            throw Failure.CONFLICT.because("%s cannot be rebuilt now: %s.".formatted(Hearing.partName(group), reason));
        });
        return new RebuildPlan(
                Hearing.partName(group),
                best.hasEffective() ? List.of(best.getSelf().getNode()) : List.of(),
                Instant.ofEpochMilli(best.getWallTimeMs()),
                unheard);
    }
}
