package io.tallyhouse.store.agreement;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Booleans;
import io.tallyhouse.membership.Assignment;
import io.tallyhouse.membership.Cluster;
import io.tallyhouse.membership.ClusterMap;
import io.tallyhouse.model.store.HomeGroups;
import io.tallyhouse.store.Concurrently;
import io.tallyhouse.store.format.Response;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Which nodes hold which keys, in one version of the map. */
public final class Placement {
    /** The most keys in one message, which bounds its size and the time that it holds a thread. */
    public static final int BATCH_KEYS = 1_000;

    private static final int CONCURRENT_BATCHES = 8;

    private record Home(String node, Set<String> slowNodes) {}

    private final List<Assignment> assignments;
    private final List<Holders> groups;
    private final Set<Holders> holderSets;
    private final Set<String> nodes;
    private final long version;
    private final double largestShare;
    private final Map<Home, HomeGroups> homes = new ConcurrentHashMap<>();

    public Placement(ClusterMap map) {
        assignments = map.placementGroups();
        groups = assignments.stream().map(Holders::of).toList();
        holderSets = Set.copyOf(groups);
        nodes = groups.stream().flatMap(group -> group.all().stream()).collect(Collectors.toUnmodifiableSet());
        if (nodes.isEmpty()) {
            throw new IllegalArgumentException("the cluster has no store node");
        }
        version = groups.stream().mapToLong(Holders::epoch).max().orElseThrow();
        Multiset<String> held =
                groups.stream().flatMap(group -> group.all().stream()).collect(ImmutableMultiset.toImmutableMultiset());
        largestShare = nodes.stream().mapToDouble(held::count).max().orElseThrow() / groups.size();
    }

    /** Follows the cluster's map, and gives the same object until a placement group changes. */
    public static Supplier<Placement> following(Cluster cluster) {
        AtomicReference<Placement> current = new AtomicReference<>(new Placement(cluster.map()));
        cluster.watch(map -> current.accumulateAndGet(
                new Placement(map), (known, offered) -> offered.version > known.version ? offered : known));
        return () -> requireNonNull(current.get());
    }

    public long version() {
        return version;
    }

    /** The fraction of all keys that the fullest node holds. */
    public double largestShare() {
        return largestShare;
    }

    public List<Assignment> assignments() {
        return assignments;
    }

    public int groupOf(String key) {
        return HomeGroups.groupOf(HomeGroups.hashOf(key), groups.size());
    }

    public Holders holders(int group) {
        return groups.get(group);
    }

    public Holders holders(String key) {
        return groups.get(holderSets.size() == 1 ? 0 : groupOf(key));
    }

    /** Tells by a key's hash whether all of these nodes hold it. */
    public IntPredicate heldByAll(List<String> together) {
        boolean[] held = Booleans.toArray(
                Lists.transform(groups, holders -> holders.all().containsAll(together)));
        return keyHash -> held[HomeGroups.groupOf(keyHash, held.length)];
    }

    public Set<String> nodes() {
        return nodes;
    }

    /** Those that hold a group, and are not just arriving. */
    public Set<String> members() {
        return holderSets.stream()
                .flatMap(holders -> holders.members().stream())
                .collect(Collectors.toUnmodifiableSet());
    }

    /** A group's home is the first of its members that is not slow. */
    public HomeGroups homeGroupsOf(String node, Set<String> slowNodes) {
        return homes.computeIfAbsent(
                new Home(node, slowNodes),
                _ -> HomeGroups.of(
                        groups.size(),
                        group -> assignments.get(group).members().stream()
                                .filter(member -> !slowNodes.contains(member))
                                .limit(1)
                                .anyMatch(node::equals)));
    }

    public List<Holders> holderSetsOf(String node) {
        return holderSets.stream()
                .filter(holders -> holders.all().contains(node))
                .toList();
    }

    /** The other nodes that hold some of what this one holds. */
    public Set<String> partnersOf(String node) {
        return holderSetsOf(node).stream()
                .flatMap(holders -> holders.all().stream())
                .filter(other -> !other.equals(node))
                .collect(Collectors.toUnmodifiableSet());
    }

    public boolean sharesAGroup(String... together) {
        return holderSets.stream().anyMatch(holders -> holders.all().containsAll(List.of(together)));
    }

    /** Whether these answers include a quorum of every key's holders. */
    public boolean isCoveredBy(Map<String, Response> answers) {
        return holderSets.stream().allMatch(holders -> holders.haveAnswered(answers));
    }

    /** Changes if the node's identity changes, or the group of any key. */
    public long fingerprint(String node) {
        return Hashing.sha256().hashString(node + " " + groups.size(), UTF_8).asLong();
    }

    /** Runs {@code action}, a few at a time, on batches of items whose keys have the same holders. */
    public <T> void inBatches(List<T> items, Function<T, String> keyOf, BiConsumer<Holders, List<T>> action) {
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
