package io.tallyhouse.membership;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.membership.root.MapKeeper;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.RebuildPlan;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.replication.Replicas;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rebuilds stopped parts from the best copies that are left. It needs none of them to serve. */
record ClusterRebuilder(MapKeeper keeper, Replicas replicas, Supplier<LocalParts> local) {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterRebuilder.class);

    /** A replica reports a stoppage only once that has outlasted an ordinary start. */
    private static final Duration VERDICT_WITHIN = Duration.ofSeconds(8);

    private static final Duration PAUSE = Duration.ofMillis(200);

    /** The root, the shards in order, and then the store. */
    List<RebuildPlan> plan() {
        awaitVerdicts();
        List<CompletableFuture<Optional<RebuildPlan>>> asked = new ArrayList<>();
        groups().forEach(group -> asked.add(replicas.planRebuild(group)));
        asked.add(local.get().planStoreRebuild());
        return asked.stream().map(Futures::await).flatMap(Optional::stream).toList();
    }

    /**
     * Returns what it rebuilt, and fails unless every other accepted part serves as it is. A group that fails keeps no
     * other from being rebuilt.
     */
    List<RebuildPlan> rebuild(Map<String, Instant> accepted, boolean resume) {
        check(accepted);
        Map<String, CompletableFuture<Optional<RebuildPlan>>> begun = new LinkedHashMap<>();
        groups().forEach(group -> Optional.ofNullable(accepted.get(PartNames.ofGroup(group)))
                .ifPresent(lastWrite -> begun.put(PartNames.ofGroup(group), rebuildGroup(group, lastWrite, resume))));
        Map<String, RebuildPlan> done = new LinkedHashMap<>();
        Map<String, RequestException> failed = new LinkedHashMap<>();
        BiConsumer<String, CompletableFuture<Optional<RebuildPlan>>> finish = (part, outcome) -> {
            try {
                Futures.await(outcome).ifPresent(plan -> done.put(part, plan));
            } catch (RequestException failure) {
                failed.put(part, failure);
            }
        };
        begun.forEach(finish);
        // Only now is it known which shards have kept their rows.
        List<Integer> otherShards = keeper.map().shards().keySet().stream()
                .filter(shard -> !done.containsKey(PartNames.ofGroup(shard)))
                .toList();
        Optional.ofNullable(accepted.get(PartNames.STORE))
                .ifPresent(lastWrite -> finish.accept(
                        PartNames.STORE,
                        orServing(local.get().rebuildStore(otherShards, lastWrite), local.get()::storeServes)));
        if (!done.isEmpty()) {
            LOG.warn("Rebuilt {} on an operator's word", PartNames.together(done.keySet()));
        }
        if (!failed.isEmpty()) {
            RequestException first = failed.values().iterator().next();
            String others = done.isEmpty() ? "" : " (rebuilt: %s)".formatted(PartNames.together(done.keySet()));
            // A client resends after an unknown outcome, which cannot mend a conflict.
            throw (first.failure() == Failure.CONFLICT ? Failure.CONFLICT : Failure.UNKNOWN)
                    .because(
                            "%s could not be rebuilt: %s%s"
                                    .formatted(PartNames.together(failed.keySet()), first.getMessage(), others),
                            first);
        }
        return List.copyOf(done.values());
    }

    private void check(Map<String, Instant> accepted) {
        for (String part : accepted.keySet()) {
            if (!part.equals(PartNames.STORE)
                    && groups().mapToObj(PartNames::ofGroup).noneMatch(part::equals)) {
                throw Failure.INVALID.because("the cluster has no part named " + part);
            }
        }
        Set<String> stopped = plan().stream()
                .map(plan -> plan.noOlderThan(accepted.getOrDefault(plan.part(), Instant.MIN))
                        .part())
                .collect(Collectors.toSet());
        if (accepted.containsKey(PartNames.STORE) && !accepted.keySet().containsAll(stopped)) {
            throw Failure.CONFLICT.because(
                    "the plan that was confirmed lacks %s, which the store cannot be rebuilt without; nothing was rebuilt"
                            .formatted(PartNames.together(Sets.difference(stopped, accepted.keySet()))));
        }
    }

    private CompletableFuture<Optional<RebuildPlan>> rebuildGroup(int group, Instant accepted, boolean resume) {
        return orServing(replicas.rebuild(group, accepted, resume), () -> hasLeader(group));
    }

    /** A part also lacks a plan when its nodes have fallen silent, or have only just started. */
    private static CompletableFuture<Optional<RebuildPlan>> orServing(
            CompletableFuture<Optional<RebuildPlan>> outcome, Supplier<CompletableFuture<Boolean>> serves) {
        return outcome.thenCompose(plan -> plan.isPresent()
                ? outcome
                : serves.get().thenApply(serving -> {
                    if (!serving) {
                        throw Failure.CONFLICT.because(
                                "it does not serve, and has no plan now. Its nodes may be down,"
                                        + " starting, or catching up after a rebuild. See `tallyhouse status`, and ask for the plan again");
                    }
                    return plan;
                }));
    }

    /** Waits until each group has a leader, or is stopped with enough of its nodes running for a plan. */
    private void awaitVerdicts() {
        List<Integer> undecided = groups().boxed().toList();
        for (Stopwatch waited = Stopwatch.createStarted();
                !undecided.isEmpty() && waited.elapsed().compareTo(VERDICT_WITHIN) < 0;
                Uninterruptibles.sleepUninterruptibly(PAUSE)) {
            Map<Integer, CompletableFuture<Boolean>> asked = Maps.toMap(undecided, this::hasVerdict);
            undecided = List.copyOf(
                    Maps.filterValues(asked, verdict -> !Futures.await(verdict)).keySet());
        }
    }

    private CompletableFuture<Boolean> hasVerdict(int group) {
        return replicas.planRebuild(group)
                .thenCompose(plan -> plan.isPresent() ? CompletableFuture.completedFuture(true) : hasLeader(group))
                .exceptionally(_ -> false);
    }

    private CompletableFuture<Boolean> hasLeader(int group) {
        return replicas.status(group).thenApply(Optional::isPresent);
    }

    private IntStream groups() {
        return IntStream.range(0, keeper.topology().groups().size());
    }
}
