package io.tallyhouse.cli.admin;

import io.tallyhouse.client.Admin;
import io.tallyhouse.client.CheckTotals;
import io.tallyhouse.client.GroupDigests;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** The part of {@code check} that compares each group's replicas. */
record ReplicaCheck(Admin admin, Consumer<String> notes) {
    /** Each mostly waits for its followers to apply an entry. */
    private static final int GROUPS_AT_ONCE = 8;

    List<CheckTotals.Problem> run(int shards) {
        List<List<GroupDigests>> groups = IntStream.rangeClosed(0, shards)
                .boxed()
                .gather(Gatherers.mapConcurrent(GROUPS_AT_ONCE, admin::digests))
                .toList();
        List<CheckTotals.Problem> problems = new ArrayList<>();
        Map<String, Set<Integer>> unheard = new TreeMap<>();
        groups.stream().flatMap(List::stream).forEach(range -> {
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
}
