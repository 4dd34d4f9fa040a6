package io.tallyhouse.cli.admin;

import io.tallyhouse.client.CheckTotals;
import io.tallyhouse.client.GroupDigests;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** The part of {@code check} that compares each group's replicas. */
record ReplicaCheck(NewerNodes nodes, Consumer<String> notes) {
    /** Each mostly waits for its followers to apply an entry. */
    private static final int GROUPS_AT_ONCE = 8;

    List<CheckTotals.Problem> run(int shards) {
        List<Optional<List<GroupDigests>>> groups = IntStream.rangeClosed(0, shards)
                .boxed()
                .gather(Gatherers.mapConcurrent(GROUPS_AT_ONCE, this::compare))
                .toList();
        if (groups.contains(Optional.empty())) {
            notes.accept("Replicas were not compared, since the nodes that answered run release 0.5.0.");
        }
        List<CheckTotals.Problem> problems = new ArrayList<>();
        Map<String, Set<Integer>> unheard = new TreeMap<>();
        groups.stream().flatMap(Optional::stream).flatMap(List::stream).forEach(range -> {
            range.unheard()
                    .keySet()
                    .forEach(node ->
                            unheard.computeIfAbsent(node, _ -> new TreeSet<>()).add(range.group()));
            if (!range.agree()) {
                problems.add(new CheckTotals.Problem(
                        "REPLICAS_DIFFER",
                        range.group() == 0 ? "root" : "shard " + range.group(),
                        "at log index %d, the digests of its rows are %s".formatted(range.index(), range.digests())));
            }
        });
        unheard.forEach((node, its) -> notes.accept(
                "%s is down or behind, so its replicas of groups %s were not compared.".formatted(node, its)));
        return problems;
    }

    private Optional<List<GroupDigests>> compare(int group) {
        try {
            return nodes.ask(admin -> admin.digests(group));
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("the check was interrupted", stopped);
        }
    }
}
