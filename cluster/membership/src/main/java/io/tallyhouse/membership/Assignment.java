package io.tallyhouse.membership;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The nodes of one replicated group or placement group, and those that it is moving to.
 *
 * @param members the first is the preferred leader
 * @param target the same as {@code members}, unless the group is moving
 * @param epoch the version of the map in which either last changed
 * @param joinedIn for each node of both, the version since which it has been in the group without a break
 * @param identity tells a shard that was added from any that had its number in a map which has been lost; otherwise zero
 */
public record Assignment(
        List<String> members, List<String> target, long epoch, Map<String, Long> joinedIn, long identity) {
    public Assignment {
        members = List.copyOf(members);
        target = List.copyOf(target);
        joinedIn = Map.copyOf(joinedIn);
    }

    public static Assignment founded(List<String> members, long version) {
        return new Assignment(members, members, version, Maps.toMap(members, _ -> version), 0);
    }

    Assignment identifiedAs(long drawn) {
        return new Assignment(members, target, epoch, joinedIn, drawn);
    }

    public boolean isMoving() {
        return !members.equals(target);
    }

    /** The members, and then the newcomers. */
    public List<String> everyone() {
        return isMoving()
                ? Stream.concat(members.stream(), target.stream()).distinct().toList()
                : members;
    }

    public boolean has(String node) {
        return joinedIn.containsKey(node);
    }

    public boolean isArriving(String node) {
        return has(node) && !members.contains(node);
    }

    /** A newcomer of an unfinished move may vote already, so it counts as a member until this move ends. */
    public Assignment movingTo(List<String> nodes, long version) {
        return with(everyone(), nodes, version);
    }

    /** Ends any move, with these nodes as the members. */
    public Assignment settledOn(List<String> nodes, long version) {
        return with(nodes, nodes, version);
    }

    private Assignment with(List<String> from, List<String> to, long version) {
        return new Assignment(
                from,
                to,
                version,
                Maps.toMap(Iterables.concat(from, to), node -> joinedIn.getOrDefault(node, version)),
                identity);
    }
}
