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

    /** A directory of an earlier release names no cluster. So where either is one, the two must share a member. */
    static boolean mayBeOfAnotherCluster(Standing answer, Standing own) {
        Set<Member> known = members(own).collect(Collectors.toSet());
        return (answer.getOutdated() || own.getOutdated())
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

    /** A replica whose rows are the chosen ones, or a copy of them. */
    Optional<Standing> source() {
        return heard.standings().stream()
                .filter(standing -> standing.hasEffective() && !standing.getOutdated())
                .max(FURTHER);
    }

    /** Only once every voter has answered, since two majorities could choose differently. */
    boolean chooses(Member member) {
        return source().isEmpty()
                && silentVoters().isEmpty()
                && heard.standings().stream()
                        .filter(standing -> standing.hasEffective() && voters().contains(standing.getSelf()))
                        .max(FURTHER)
                        .filter(furthest -> furthest.getSelf().equals(member))
                        .isPresent();
    }

    Optional<Stoppage> stoppage(int group) {
        return heard.best().isEmpty() || source().isPresent() || silentVoters().isEmpty()
                ? Optional.empty()
                : Optional.of(new Stoppage(
                        Hearing.partName(group), Stoppage.Cause.MEMBERS_SILENT, silentVoters(), List.of()));
    }

    private List<String> silentVoters() {
        return Attendance.of(voters(), heard.standings()).silent();
    }

    private List<Member> voters() {
        return heard.best().orElseThrow().getEffective().getVotersList();
    }
}
