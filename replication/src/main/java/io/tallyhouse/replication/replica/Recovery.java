package io.tallyhouse.replication.replica;

import io.tallyhouse.replication.raft.LogPoints;
import io.tallyhouse.replication.wire.LogPoint;
import io.tallyhouse.replication.wire.Member;
import io.tallyhouse.replication.wire.Standing;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Learns from the peers what a disk that may be an old copy could have forgotten. Whatever this replica helped to
 * commit or to elect, one of any large enough set of the others took part in too.
 */
final class Recovery {
    /** The replica must not vote in {@code term} or before, nor for a log older than {@code floor}. */
    record Verdict(int term, LogPoint floor) {}

    private int fenceTerm;

    /** What the next probes ask the peers to move to; zero for nothing. */
    int fenceTerm() {
        return fenceTerm;
    }

    /** Judges one round of probes, sent after this process started. Empty if another round is needed. */
    Optional<Verdict> judge(Standing own, List<Standing> answers) {
        List<Standing> all = Stream.concat(Stream.of(own), answers.stream()).toList();
        Standing newest = Collections.max(
                all.stream().filter(Standing::hasEffective).toList(),
                Comparator.comparing(Standing::getLast, LogPoints.ORDER));
        Verdict verdict = verdict(all, standing -> Stream.of(standing.getLast(), standing.getFloor()));
        List<Member> heard = answers.stream().map(Standing::getSelf).toList();
        List<Member> voters = newest.getEffective().getVotersList();
        List<Member> earlierVoters = newest.getCommitted().getVotersList();
        // If the last change is not known to be committed, a later leader may have undone it. But where nobody has
        // heard of a later term, it is enough to know that no such leader can have been elected.
        int earlierQuorum = verdict.term() > newest.getLast().getTerm()
                ? commitQuorum(earlierVoters)
                : earlierVoters.size() / 2 + 1;
        if (!overlaps(heard, own.getSelf(), voters, commitQuorum(voters))
                || !overlaps(heard, own.getSelf(), earlierVoters, earlierQuorum)) {
            return Optional.empty();
        }
        boolean heardAll = !voters.contains(own.getSelf())
                || all.stream().map(Standing::getSelf).toList().containsAll(voters);
        // A silent voter may still hold a vote or acknowledgement from before the restart. Once the others have left
        // the terms that it could be from, it can no longer be made into a majority.
        if (!heardAll && fenceTerm == 0) {
            fenceTerm = verdict.term() + 1;
            return Optional.empty();
        }
        return Optional.of(verdict);
    }

    /** On an operator's word that the silent voters hold nothing that those heard lack. */
    static Verdict vouched(Standing own, List<Standing> answers) {
        return verdict(
                Stream.concat(Stream.of(own), answers.stream()).toList(), standing -> Stream.of(standing.getLast()));
    }

    private static Verdict verdict(List<Standing> all, Function<Standing, Stream<LogPoint>> points) {
        return new Verdict(
                all.stream().mapToInt(Standing::getTerm).max().orElseThrow(),
                all.stream().flatMap(points).max(LogPoints.ORDER).orElseThrow());
    }

    /** MicroRaft commits on half of an even number of voters, and makes up for it in elections. */
    private static int commitQuorum(List<Member> voters) {
        return voters.size() == 2 ? 2 : (voters.size() + 1) / 2;
    }

    /** Whether every quorum has a member that was heard, apart from one of this replica alone. */
    private static boolean overlaps(List<Member> heard, Member self, List<Member> voters, int quorum) {
        List<Member> unheard =
                voters.stream().filter(voter -> !heard.contains(voter)).toList();
        return unheard.size() < quorum || unheard.equals(List.of(self));
    }
}
