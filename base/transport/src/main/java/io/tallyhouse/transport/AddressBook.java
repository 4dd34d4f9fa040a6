package io.tallyhouse.transport;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Where nodes listen, as {@code host:port} by id. A copy of a cluster has the original's id, and the original's
 * addresses in its map, so an address that no operator gave this node may lead to the original.
 *
 * @param mapAtStart the addresses in the map that the node's disk had when it started
 * @param removed the last addresses of the nodes that have left the cluster
 * @param unconfirmed the nodes that have not confirmed their addresses in the map since another node moved
 */
public record AddressBook(
        Map<String, String> configured,
        Map<String, String> mapped,
        Map<String, String> mapAtStart,
        Map<String, String> removed,
        Set<String> unconfirmed) {
    AddressBook(
            Map<String, String> configured,
            Map<String, String> mapped,
            Map<String, String> mapAtStart,
            Map<String, String> removed) {
        this(configured, mapped, mapAtStart, removed, Set.of());
    }

    static AddressBook of(Map<String, String> configured) {
        return new AddressBook(Map.copyOf(configured), Map.of(), Map.of(), Map.of());
    }

    /** The configuration wins over the map, so that nodes that have all moved can still find each other. */
    Map<String, String> dialled() {
        Map<String, String> addresses = new HashMap<>(mapped);
        addresses.putAll(configured);
        return addresses;
    }

    boolean mayLeadToOriginal(String self, String peer) {
        return !configured.containsKey(peer) && !movedAlone(self);
    }

    /**
     * Whether the node is or was a member, but not at this address. A book that is still empty vouches for nobody.
     *
     * @param mustBeKnown a node of which the book has no address is contradicted too
     */
    boolean contradicts(String node, String address, boolean mustBeKnown) {
        String onMap = Stream.of(mapped, removed, mapAtStart)
                .map(addresses -> addresses.get(node))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        return (mustBeKnown
                        || (configured.isEmpty() && !address.isEmpty())
                        || configured.containsKey(node)
                        || onMap != null)
                && !address.equals(configured.get(node))
                && !address.equals(onMap);
    }

    /** In a copy, no node has stayed where it was. */
    private boolean movedAlone(String self) {
        return mapAtStart.containsKey(self)
                && !hasStayed(self)
                && configured.keySet().stream().anyMatch(this::hasStayed);
    }

    private boolean hasStayed(String node) {
        String before = mapAtStart.get(node);
        return before != null && before.equals(configured.get(node));
    }
}
