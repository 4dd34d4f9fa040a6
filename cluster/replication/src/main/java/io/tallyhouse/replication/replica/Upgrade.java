package io.tallyhouse.replication.replica;

import io.tallyhouse.model.Stoppage;
import io.tallyhouse.replication.wire.Member;
import io.tallyhouse.replication.wire.Standing;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides whose rows a group goes on from after a change of release. The replicas had stored different parts of the log,
 * and the new state machines may make other rows of the rest. So one replica keeps its rows, and the others copy them.
 */
record Upgrade(Hearing heard) {
    private static final Comparator<Standing> FURTHER = Comparator.comparingLong(Standing::getCommitIndex)
            .thenComparing(standing -> standing.getSelf().getNode());

    /** A directory of an earlier release names no cluster. So where either is or just was one, the two must share a member. */
    static boolean mayBeOfAnotherCluster(Standing answer, Standing own, boolean ownWasOutdated) {
        Set<Member> known = members(own).collect(Collectors.toSet());
        return (answer.getOutdated() || ownWasOutdated)
                && answer.hasEffective()
                && own.hasEffective()
                && members(answer).noneMatch(known::contains);
    }

    /** A place that a rebuild left open has no incarnation, and looks the same in every cluster. */
    private static Stream<Member> members(Standing standing) {
        return Stream.concat(
                        Stream.of(standing.getSelf()),
                        Stream.of(standing.getCommitted(), standing.getEffective())
                                .flatMap(MemberPlan::everyone))
                .filter(member -> member.getIncarnation() != 0);
    }

    /** A replica whose rows are sound, and are the chosen ones or a copy of them. */
    Optional<Standing> source() {
        return upgraded().filter(standing -> !standing.getDamaged()).max(FURTHER);
    }

    /** Only once every voter has answered, since two majorities could choose differently. */
    boolean chooses(Member member) {
        return upgraded().findAny().isEmpty()
                && silentVoters().isEmpty()
                && heard.standings().stream()
                        .filter(standing -> standing.hasEffective() && voters().contains(standing.getSelf()))
                        .max(FURTHER)
                        .filter(furthest -> furthest.getSelf().equals(member))
                        .isPresent();
    }

    Optional<Stoppage> stoppage(int group) {
        if (heard.best().isEmpty()) {
            return Optional.empty();
        }
        if (upgraded().findAny().isPresent()) {
            return stoppageByDamage(group);
        }
        return silentVoters().isEmpty()
                ? Optional.empty()
                : Optional.of(new Stoppage(
                        Hearing.partName(group), Stoppage.Cause.MEMBERS_SILENT, silentVoters(), List.of()));
    }

    /** The chosen rows went bad before anyone had copied them. Choosing again is not safe, but a rebuild is. */
    private Optional<Stoppage> stoppageByDamage(int group) {
        boolean stuck = heard.leader().isEmpty()
                && source().isEmpty()
                && heard.standings().stream().anyMatch(Standing::getOutdated);
        List<String> nodes = upgraded()
                .map(standing -> standing.getSelf().getNode())
                .sorted()
                .toList();
        return stuck
                ? Optional.of(new Stoppage(Hearing.partName(group), Stoppage.Cause.MAJORITY_LOST, nodes, List.of()))
                : Optional.empty();
    }

    private Stream<Standing> upgraded() {
        return heard.standings().stream().filter(standing -> standing.hasEffective() && !standing.getOutdated());
    }

    private List<String> silentVoters() {
        return Attendance.of(voters(), heard.standings()).silent();
    }

    private List<Member> voters() {
        return heard.best().orElseThrow().getEffective().getVotersList();
    }
}
