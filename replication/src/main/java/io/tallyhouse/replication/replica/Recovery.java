package io.tallyhouse.replication.replica;

import io.tallyhouse.replication.raft.LogPoints;
import io.tallyhouse.replication.wire.LogPoint;
import io.tallyhouse.replication.wire.Member;
import io.tallyhouse.replication.wire.Members;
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
        boolean heardAll = true;
        for (Members members : List.of(newest.getCommitted(), newest.getEffective())) {
            List<Member> voters = members.getVotersList();
            long silent = voters.size()
                    - all.stream()
                            .map(Standing::getSelf)
                            .filter(voters::contains)
                            .count();
            boolean votes = voters.contains(own.getSelf());
            if (silent > 0 && silent + (votes ? 1 : 0) >= commitQuorum(voters.size())) {
                return Optional.empty();
            }
            heardAll &= silent == 0 || !votes;
        }
        Verdict verdict = verdict(all, standing -> Stream.of(standing.getLast(), standing.getFloor()));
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
    private static int commitQuorum(int voters) {
        return voters == 2 ? 2 : (voters + 1) / 2;
    }
}
