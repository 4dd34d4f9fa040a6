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
import java.util.stream.Stream;

/**
 * Learns from the peers what a disk that may be an old copy could have forgotten. Whatever this replica helped to
 * commit or to elect, one of any large enough set of the others took part in too.
 */
final class Recovery {
    /**
     * The replica must not vote in {@code term} or before, nor for a log older than {@code floor}.
     *
     * @param committedIndex the highest that anyone knew to be committed
     */
    record Verdict(int term, LogPoint floor, long committedIndex) {}

    private int fenceTerm;

    /** What the next probes ask the peers to move to; zero for nothing. */
    int fenceTerm() {
        return fenceTerm;
    }

    /** Judges one round of probes, sent after this process started. Empty if another round is needed. */
    Optional<Verdict> judge(Standing own, List<Standing> answers) {
        List<Standing> all = everyone(own, answers);
        Optional<Verdict> verdict = weigh(own, answers);
        // A silent voter may still hold a vote or acknowledgement from before the restart. Once the others have left
        // the terms that it could be from, it can no longer be made into a majority.
        if (verdict.isPresent()
                && fenceTerm == 0
                && electorates(newest(all))
                        .anyMatch(voters -> voters.contains(own.getSelf())
                                && Attendance.of(voters, all).silent() > 0)) {
            fenceTerm = verdict.get().term() + 1;
            return Optional.empty();
        }
        return verdict;
    }

    /** Empty unless the answers are sure to show every committed entry. */
    static Optional<Verdict> weigh(Standing own, List<Standing> answers) {
        List<Standing> all = everyone(own.toBuilder().setRecovering(true).build(), answers);
        Standing newest = newest(all);
        long committedIndex = all.stream()
                .mapToLong(standing -> Math.max(standing.getCommitIndex(), standing.getHeardCommitted()))
                .max()
                .orElseThrow();
        Members members = newest.getEffective();
        Members earlier = newest.getCommitted();
        if (!electorates(newest).allMatch(voters -> Attendance.of(voters, all).witnessesEveryMajority())) {
            return Optional.empty();
        }
        // Only a voter can stand for election, so a floor that only a learner reaches might never be met.
        LogPoint floor = bestLog(all.stream()
                .filter(standing -> members.getVotersList().contains(standing.getSelf())
                        || earlier.getVotersList().contains(standing.getSelf())));
        // A committed entry that no voter has proves that a majority lost data, which only an operator may accept.
        return floor.getIndex() < committedIndex
                ? Optional.empty()
                : Optional.of(new Verdict(highestTerm(all), floor, committedIndex));
    }

    /** On an operator's word that the silent voters hold nothing that those heard lack. */
    static Verdict vouched(Standing own, List<Standing> answers) {
        List<Standing> all = everyone(own, answers);
        return new Verdict(highestTerm(all), bestLog(all.stream()), 0);
    }

    /**
     * Every set of voters whose majority may have done something that is missing from the newest log heard. A later
     * leader may have undone its last change. And the next change counts from when it is written, so a majority of its
     * result can commit it with no majority of the voters that are known.
     */
    private static Stream<List<Member>> electorates(Standing newest) {
        List<Member> voters = newest.getEffective().getVotersList();
        Stream<List<Member>> promotions = newest.getEffective().getLearnersList().stream()
                .map(learner ->
                        Stream.concat(voters.stream(), Stream.of(learner)).toList());
        Stream<List<Member>> removals = voters.stream()
                .filter(_ -> voters.size() > 2)
                .map(leaving ->
                        voters.stream().filter(voter -> !voter.equals(leaving)).toList());
        return Stream.concat(
                Stream.of(voters, newest.getCommitted().getVotersList()), Stream.concat(promotions, removals));
    }

    private static List<Standing> everyone(Standing own, List<Standing> answers) {
        return Stream.concat(Stream.of(own), answers.stream()).toList();
    }

    private static Standing newest(List<Standing> all) {
        return Collections.max(
                all.stream().filter(Standing::hasEffective).toList(),
                Comparator.comparing(Standing::getLast, LogPoints.ORDER).thenComparingLong(Standing::getCommitIndex));
    }

    private static int highestTerm(List<Standing> all) {
        return all.stream().mapToInt(Standing::getTerm).max().orElseThrow();
    }

    private static LogPoint bestLog(Stream<Standing> standings) {
        return standings.map(Standing::getLast).max(LogPoints.ORDER).orElse(LogPoint.getDefaultInstance());
    }
}
