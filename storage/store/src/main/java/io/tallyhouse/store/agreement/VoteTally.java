package io.tallyhouse.store.agreement;

import com.google.common.collect.Maps;
import io.tallyhouse.store.format.Response;
import io.tallyhouse.store.format.Vote;
import io.tallyhouse.store.format.Write;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** What some of a key's holders have voted, by node. */
public record VoteTally(Map<String, Vote> votes, Holders holders) {
    public static VoteTally of(Map<String, Response> answers, int position, Holders holders) {
        return new VoteTally(
                Maps.transformValues(holders.counted(answers), answer -> answer.getVotes(position)), holders);
    }

    public static boolean isFor(Vote vote, long writeId) {
        return vote.hasWrite() && vote.getWrite().getId() == writeId;
    }

    boolean isOfQuorum() {
        return holders.isQuorum(votes::containsKey);
    }

    boolean isOfAll() {
        return votes.size() == holders.all().size();
    }

    Vote latest() {
        Vote latest = Vote.getDefaultInstance();
        for (Vote vote : votes.values()) {
            latest = vote.getBallot() > latest.getBallot() ? vote : latest;
        }
        return latest;
    }

    /** What the latest vote says: a write, or nothing for a tombstone or a key never written. */
    public Optional<Write> write() {
        Vote latest = latest();
        return latest.hasWrite() ? Optional.of(latest.getWrite()) : Optional.empty();
    }

    /** Whether a quorum cast the latest vote in the same ballot, after which no round can decide otherwise. */
    public boolean isDecided() {
        long ballot = latest().getBallot();
        return isQuorum(vote -> vote.getBallot() == ballot);
    }

    /** Whether any of them, or the bucket, holds the bytes of the latest write. */
    boolean hasCopy() {
        return latest().getWrite().getInBucket() || votes.values().stream().anyMatch(holdsLatest());
    }

    /** False if the latest vote is for a write whose bytes too few hold. */
    boolean hasEnoughCopies() {
        return !latest().hasWrite() || latest().getWrite().getInBucket() || isQuorum(holdsLatest());
    }

    VoteTally withoutLatestWrite() {
        long writeId = latest().getWrite().getId();
        return new VoteTally(Maps.filterValues(votes, vote -> !isFor(vote, writeId)), holders);
    }

    private Predicate<Vote> holdsLatest() {
        long writeId = latest().getWrite().getId();
        return vote -> vote.getHeld() && isFor(vote, writeId);
    }

    private boolean isQuorum(Predicate<Vote> test) {
        return holders.isQuorum(node -> {
            Vote vote = votes.get(node);
            return vote != null && test.test(vote);
        });
    }
}
