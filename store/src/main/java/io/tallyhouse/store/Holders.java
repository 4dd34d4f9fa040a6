package io.tallyhouse.store;

import io.tallyhouse.cluster.Assignment;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The nodes that decide a key. While its group moves, a decision needs a majority of the old members and one of the
 * new, so it overlaps every decision of the epochs before and after.
 */
record Holders(List<String> members, List<String> target, List<String> all, long epoch) {
    static Holders of(Assignment group) {
        return new Holders(sorted(group.members()), sorted(group.target()), sorted(group.everyone()), group.epoch());
    }

    static Holders only(String node) {
        return of(Assignment.founded(List.of(node), 0));
    }

    boolean isQuorum(Predicate<String> counted) {
        return isMajority(members, counted) && isMajority(target, counted);
    }

    boolean haveAnswered(Map<String, ?> answers) {
        return isQuorum(answers::containsKey);
    }

    /** Those that a newcomer copies from: the members that stay, or all if those are no majority. */
    List<String> sources() {
        return isMajority(members, target::contains)
                ? members.stream().filter(target::contains).toList()
                : members;
    }

    private static boolean isMajority(List<String> nodes, Predicate<String> counted) {
        int count = 0;
        for (String node : nodes) {
            count += counted.test(node) ? 1 : 0;
        }
        return 2 * count > nodes.size();
    }

    private static List<String> sorted(List<String> nodes) {
        return nodes.stream().sorted().toList();
    }
}
