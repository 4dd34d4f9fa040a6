package io.tallyhouse.replication.replica;

import io.tallyhouse.replication.wire.LogPoint;
import io.tallyhouse.replication.wire.Standing;
import java.util.List;
import java.util.Optional;

/**
 * Learns from the peers what a disk that may be an old copy could have forgotten. Whatever this replica helped to
 * commit or to elect, one of any large enough set of the others took part in too.
 */
final class ReplicaRecovery {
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
        Hearing heard = Hearing.of(own, answers);
        Optional<Verdict> verdict = weigh(own, answers);
        // A voter that is not heard may have sent a vote or acknowledgement before the restart. Once the others have
        // left the terms that it could be from, it can no longer be made into a majority.
        if (verdict.isPresent()
                && fenceTerm == 0
                && heard.electorates()
                        .anyMatch(voters -> voters.contains(own.getSelf())
                                && Attendance.of(voters, heard.standings()).unheard() > 0)) {
            fenceTerm = verdict.get().term() + 1;
            return Optional.empty();
        }
        return verdict;
    }

    /** Empty unless the answers are sure to show every committed entry. */
    static Optional<Verdict> weigh(Standing own, List<Standing> answers) {
        Hearing heard = Hearing.of(own.toBuilder().setRecovering(true).build(), answers);
        return heard.showsEveryCommit()
                ? Optional.of(new Verdict(heard.highestTerm(), heard.bestLogOfAVoter(), heard.committedIndex()))
                : Optional.empty();
    }

    /** On an operator's word that the voters that are not heard hold nothing that the others lack. */
    static Verdict vouched(Standing own, List<Standing> answers) {
        Hearing heard = Hearing.of(own, answers);
        return new Verdict(heard.highestTerm(), heard.bestLogOfAVoter(), 0);
    }
}
