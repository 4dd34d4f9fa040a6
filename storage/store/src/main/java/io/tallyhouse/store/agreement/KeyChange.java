package io.tallyhouse.store.agreement;

import io.tallyhouse.store.format.Proposal;
import io.tallyhouse.store.format.Write;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a caller wants done to one key, and how far that has come. Used by one thread at a time. */
public final class KeyChange {
    private final String key;
    private final UnaryOperator<Optional<Write>> rule;
    private final boolean repair;
    private final @Nullable StagedBytes own;
    private @Nullable StagedBytes copied;
    private @Nullable Write outcome;
    private @Nullable FirstProposal first;
    private boolean proposedOwnBytes;
    private boolean mayHaveBeenDeleted;

    private record FirstProposal(long ballot, long epoch) {}

    private KeyChange(String key, UnaryOperator<Optional<Write>> rule, boolean repair, @Nullable StagedBytes own) {
        this.key = key;
        this.rule = rule;
        this.repair = repair;
        this.own = own;
    }

    /** Each attempt takes a new id, since an earlier one may have been completed and deleted by others meanwhile. */
    static KeyChange create(String key, StagedBytes staged) {
        return new KeyChange(
                key,
                current -> current.map(write -> broughtBack(write, staged))
                        .or(() -> Optional.of(withNewId(staged.write()))),
                false,
                staged);
    }

    public static KeyChange delete(String key, Set<Long> writeIds) {
        return new KeyChange(key, current -> current.filter(write -> !writeIds.contains(write.getId())), false, null);
    }

    /** Records where a write's bytes are, unless the key has changed in any way. */
    public static KeyChange amend(String key, Write expected, Write amended) {
        return new KeyChange(
                key, current -> current.map(write -> write.equals(expected) ? amended : write), false, null);
    }

    /** Finishes whatever was begun, so that a majority agree. */
    static KeyChange settle(String key) {
        return new KeyChange(key, UnaryOperator.identity(), false, null);
    }

    /** Has every holder vote again for what the key holds, so that one that missed it catches up. */
    public static KeyChange repair(String key) {
        return new KeyChange(key, UnaryOperator.identity(), true, null);
    }

    String key() {
        return key;
    }

    /** What the key held when the change took effect. */
    public Optional<Write> outcome() {
        return Optional.ofNullable(outcome);
    }

    boolean isRepair() {
        return repair;
    }

    boolean isCreate() {
        return own != null;
    }

    /** Whether a round may have given a holder the caller's bytes, so that a failure leaves the outcome unknown. */
    boolean proposedOwnBytes() {
        return proposedOwnBytes;
    }

    /** Whether the caller's bytes may have been completed by others, read and deleted before the outcome. */
    boolean mayHaveBeenDeleted() {
        return mayHaveBeenDeleted;
    }

    /**
     * A write replaces only a tombstone that a quorum has voted for, so one of any quorum remembers it. That holds
     * within an epoch, since a newcomer remembers nothing. But a write that is older than the caller's first
     * proposal has not replaced it, whatever was deleted.
     */
    void hearOfDeletions(VoteTally promised, long deletedBy) {
        if (first != null && !(promised.write().isPresent() && promised.latest().getBallot() < first.ballot())) {
            mayHaveBeenDeleted |=
                    deletedBy > first.ballot() || promised.holders().epoch() != first.epoch();
        }
    }

    /** What to propose for a key with no row, if the caller's bytes travel in a proposal. */
    Optional<Proposal> inlineProposal() {
        return own == null || !own.payload().hasBlocks()
                ? Optional.empty()
                : Optional.of(Proposal.newBuilder()
                        .setKey(key)
                        .setWrite(withNewId(own.write()))
                        .setPayload(own.payload())
                        .build());
    }

    /** A delete that is under way is finished before anything is put in its place. */
    Optional<Write> applyTo(VoteTally tally) {
        return tally.write().isEmpty() && !tally.isDecided() ? Optional.empty() : rule.apply(tally.write());
    }

    /** Whether the votes show {@code next} to be so already, with nothing that this change could add. */
    boolean isMetBy(VoteTally tally, Optional<Write> next) {
        boolean canAddCopy =
                !tally.hasEnoughCopies() && next.flatMap(this::bytesOf).isPresent();
        return !repair && tally.isDecided() && next.equals(tally.write()) && !canAddCopy;
    }

    Optional<StagedBytes> bytesOf(Write write) {
        return Stream.of(own, copied)
                .filter(staged -> staged != null && staged.matches(write))
                .findFirst();
    }

    /** Keeps the bytes of another writer's unfinished write, and returns those that it kept before. */
    Optional<StagedBytes> swapCopy(@Nullable StagedBytes staged) {
        Optional<StagedBytes> previous = Optional.ofNullable(copied);
        copied = staged;
        return previous;
    }

    void proposing(Proposal proposal, long ballot, Holders holders) {
        if (carriesOwnBytes(proposal)) {
            proposedOwnBytes = true;
            mayWinAt(ballot, holders);
        }
    }

    /** Notes that holders may vote for the caller's bytes in this ballot. */
    void mayWinAt(long ballot, Holders holders) {
        if (first == null) {
            first = new FirstProposal(ballot, holders.epoch());
        }
    }

    void finish(Optional<Write> write) {
        outcome = write.orElse(null);
    }

    /** False for a put that has only cleared its key, and so needs another round. */
    boolean finish(Proposal accepted) {
        outcome = accepted.hasWrite() ? accepted.getWrite() : null;
        return accepted.hasWrite() || !isCreate();
    }

    private boolean carriesOwnBytes(Proposal proposal) {
        return own != null && proposal.hasPayload() && own.matches(proposal.getWrite());
    }

    /** The bucket may have lost or damaged its copy, so the holders take bytes that are sent again, and move them anew. */
    private static Write broughtBack(Write write, StagedBytes staged) {
        return write.getInBucket() && staged.matches(write)
                ? write.toBuilder().clearInBucket().clearClaim().build()
                : write;
    }

    /** A write that is being restored keeps its id. */
    private static Write withNewId(Write write) {
        return write.getId() != 0
                ? write
                : write.toBuilder()
                        .setId(ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE))
                        .build();
    }
}
