package io.tallyhouse.store;

import io.tallyhouse.store.format.Response;
import io.tallyhouse.store.format.Vote;
import io.tallyhouse.store.format.Write;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** What some of a key's holders have voted. */
record Tally(List<Vote> votes, int majority) {
    static Tally of(Collection<Response> answers, int position, int majority) {
        List<Vote> votes = new ArrayList<>(answers.size());
        for (Response answer : answers) {
            votes.add(answer.getVotes(position));
        }
        return new Tally(votes, majority);
    }

    static boolean isFor(Vote vote, long writeId) {
        return vote.hasWrite() && vote.getWrite().getId() == writeId;
    }

    Vote latest() {
        Vote latest = Vote.getDefaultInstance();
        for (Vote vote : votes) {
            latest = vote.getBallot() > latest.getBallot() ? vote : latest;
        }
        return latest;
    }

    /** What the latest vote says: a write, or nothing for a tombstone or a key never written. */
    Optional<Write> write() {
        Vote latest = latest();
        return latest.hasWrite() ? Optional.of(latest.getWrite()) : Optional.empty();
    }

    /** Whether a majority cast the latest vote in the same ballot, after which no round can decide otherwise. */
    boolean isDecided() {
        long ballot = latest().getBallot();
        return count(vote -> vote.getBallot() == ballot) >= majority;
    }

    /** How many hold the bytes of the latest write. */
    int copies() {
        long writeId = latest().getWrite().getId();
        return count(vote -> vote.getHeld() && isFor(vote, writeId));
    }

    /** False if the latest vote is for a write whose bytes too few hold. */
    boolean hasEnoughCopies() {
        return !latest().hasWrite() || copies() >= majority;
    }

    Tally withoutLatestWrite() {
        long writeId = latest().getWrite().getId();
        return new Tally(votes.stream().filter(vote -> !isFor(vote, writeId)).toList(), majority);
    }

    private int count(Predicate<Vote> test) {
        int count = 0;
        for (Vote vote : votes) {
            count += test.test(vote) ? 1 : 0;
        }
        return count;
    }
}
