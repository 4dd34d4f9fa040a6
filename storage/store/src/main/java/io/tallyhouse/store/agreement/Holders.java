package io.tallyhouse.store.agreement;

import com.google.common.collect.Maps;
import io.tallyhouse.membership.Assignment;
import io.tallyhouse.store.format.Pact;
import io.tallyhouse.store.format.Response;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The nodes that decide a key. While its group moves, a decision needs a majority of the old members and one of the
 * new, so it overlaps every decision of the epochs before and after.
 */
public record Holders(List<String> members, List<String> target, List<String> all, long epoch) {
    static Holders of(Assignment group) {
        return new Holders(sorted(group.members()), sorted(group.target()), sorted(group.everyone()), group.epoch());
    }

    public static Holders only(String node) {
        return of(Assignment.founded(List.of(node), 0));
    }

    public boolean isQuorum(Predicate<String> counted) {
        return isMajority(members, counted) && isMajority(target, counted);
    }

    boolean haveAnswered(Map<String, Response> answers) {
        return isQuorum(counted(answers)::containsKey);
    }

    /** Leaves out the answer of a node that one of the others keeps out of this group, or that has missed its rebuild. */
    public Map<String, Response> counted(Map<String, Response> answers) {
        Map<String, Response> counted = ofLatestGeneration(answers);
        for (Map.Entry<String, Response> answer : answers.entrySet()) {
            for (Pact pact : answer.getValue().getPactsList()) {
                if (all.contains(answer.getKey()) && areBoundBy(pact)) {
                    counted = Maps.filterKeys(counted, node -> !node.equals(pact.getAbsentee()));
                }
            }
        }
        return counted;
    }

    private Map<String, Response> ofLatestGeneration(Map<String, Response> answers) {
        long highest = 0;
        for (String node : all) {
            highest = Math.max(
                    highest,
                    answers.getOrDefault(node, Response.getDefaultInstance()).getGeneration());
        }
        long latest = highest;
        return latest == 0 ? answers : Maps.filterValues(answers, answer -> answer.getGeneration() == latest);
    }

    /** For a pact of one of these nodes. */
    public boolean areBoundBy(Pact pact) {
        return all.contains(pact.getPartner()) && all.contains(pact.getAbsentee());
    }

    /** Those that a newcomer copies from: the members that stay, or all if those are no majority. */
    public List<String> sources() {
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
