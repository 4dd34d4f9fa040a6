package io.tallyhouse.membership;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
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
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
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

    /** A part that fails keeps no other from being rebuilt. */
    List<RebuildPlan> rebuild(Map<String, Instant> accepted) {
        Set<String> wanted = new HashSet<>();
        for (RebuildPlan plan : plan()) {
            if (plan.lastWrite().isBefore(accepted.getOrDefault(plan.part(), Instant.MIN))) {
                throw Failure.CONFLICT.because(
                        "the best copy of %s is now older than in the plan that was confirmed; nothing was rebuilt"
                                .formatted(plan.part()));
            }
            wanted.add(plan.part());
        }
        if (accepted.containsKey(PartNames.STORE)
                && wanted.contains(PartNames.STORE)
                && !accepted.keySet().containsAll(wanted)) {
            throw Failure.CONFLICT.because(
                    "the plan that was confirmed lacks %s, which the store cannot be rebuilt without; nothing was rebuilt"
                            .formatted(PartNames.together(Sets.difference(wanted, accepted.keySet()))));
        }
        wanted.retainAll(accepted.keySet());
        Map<String, CompletableFuture<Optional<RebuildPlan>>> begun = new LinkedHashMap<>();
        groups().filter(group -> wanted.contains(PartNames.ofGroup(group)))
                .forEach(group -> begun.put(PartNames.ofGroup(group), replicas.rebuild(group)));
        if (wanted.contains(PartNames.STORE)) {
            begun.put(
                    PartNames.STORE,
                    local.get()
                            .rebuildStore(keeper.map().shards().keySet().stream()
                                    .filter(shard -> !wanted.contains(PartNames.ofGroup(shard)))
                                    .toList()));
        }
        List<RebuildPlan> done = new ArrayList<>();
        Map<String, RequestException> failed = new LinkedHashMap<>();
        begun.forEach((part, outcome) -> {
            try {
                Futures.await(outcome).ifPresent(done::add);
            } catch (RequestException failure) {
                failed.put(part, failure);
            }
        });
        if (!done.isEmpty()) {
            LOG.warn("Rebuilt {} on an operator's word", PartNames.together(Lists.transform(done, RebuildPlan::part)));
        }
        if (!failed.isEmpty()) {
            RequestException first = failed.values().iterator().next();
            throw Failure.UNKNOWN.because(
                    "%s could not be rebuilt: %s".formatted(PartNames.together(failed.keySet()), first.getMessage()),
                    first);
        }
        return done;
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
                .thenCompose(plan -> plan.isPresent()
                        ? CompletableFuture.completedFuture(true)
                        : replicas.status(group).thenApply(Optional::isPresent))
                .exceptionally(_ -> false);
    }

    private IntStream groups() {
        return IntStream.range(0, keeper.topology().groups().size());
    }
}
