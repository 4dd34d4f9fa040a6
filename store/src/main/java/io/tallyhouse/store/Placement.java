package io.tallyhouse.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import io.tallyhouse.cluster.ClusterMap;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Which nodes hold which keys. */
final class Placement {
    /** The most keys in one message, which bounds its size and the time that it holds a thread. */
    static final int BATCH_KEYS = 1_000;

    private static final int CONCURRENT_BATCHES = 8;

    private final List<List<String>> groups;
    private final Set<List<String>> holderSets;
    private final Set<String> nodes;

    Placement(ClusterMap map) {
        groups = map.placementGroups().stream()
                .map(group -> group.stream().sorted().toList())
                .toList();
        holderSets = Set.copyOf(groups);
        nodes = groups.stream().flatMap(List::stream).collect(Collectors.toUnmodifiableSet());
        if (nodes.isEmpty()) {
            throw new IllegalArgumentException("the cluster has no store node");
        }
    }

    static int majorityOf(Collection<?> holders) {
        return holders.size() / 2 + 1;
    }

    List<String> holders(String key) {
        if (holderSets.size() == 1) {
            return groups.getFirst();
        }
        int hash = Hashing.murmur3_32_fixed().hashString(key, UTF_8).asInt();
        return groups.get(Math.floorMod(hash, groups.size()));
    }

    Set<String> nodes() {
        return nodes;
    }

    Set<String> partnersOf(String node) {
        return holderSets.stream()
                .filter(holders -> holders.contains(node))
                .flatMap(List::stream)
                .filter(other -> !other.equals(node))
                .collect(Collectors.toUnmodifiableSet());
    }

    /** Whether these nodes include a majority of every key's holders. */
    boolean isCoveredBy(Set<String> some) {
        return holderSets.stream()
                .allMatch(holders -> holders.stream().filter(some::contains).count() >= majorityOf(holders));
    }

    /** Changes if the node's identity changes, or where any key belongs. */
    long fingerprint(String node) {
        return Hashing.sha256().hashString(node + groups, UTF_8).asLong();
    }

    /** Runs {@code action}, a few at a time, on batches of items whose keys have the same holders. */
    <T> void inBatches(List<T> items, Function<T, String> keyOf, BiConsumer<List<String>, List<T>> action) {
        if (items.size() == 1) {
            action.accept(holders(keyOf.apply(items.getFirst())), items);
            return;
        }
        List<List<T>> batches =
                items.stream().collect(Collectors.groupingBy(item -> holders(keyOf.apply(item)))).values().stream()
                        .flatMap(together -> Lists.partition(together, BATCH_KEYS).stream())
                        .toList();
        Concurrently.forEach(
                batches, CONCURRENT_BATCHES, batch -> action.accept(holders(keyOf.apply(batch.getFirst())), batch));
    }
}
