package io.tallyhouse.store.agreement;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.store.disk.DiskSpace;
import io.tallyhouse.store.format.Accept;
import io.tallyhouse.store.format.Prepare;
import io.tallyhouse.store.format.Proposal;
import io.tallyhouse.store.format.Request;
import io.tallyhouse.store.format.Response;
import io.tallyhouse.store.format.Write;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One ballot over a batch of keys with the same holders: learn the latest votes, then propose what follows. */
final class PaxosRound {
    /** No caller waits for a repair, and hearing from every holder often saves it from copying bytes. */
    private static final long REPAIR_GRACE_NANOS = 1_000_000_000;

    @FunctionalInterface
    interface Caller {
        CompletableFuture<Response> call(String node, Request request);
    }

    private final Caller caller;
    private final Holders holders;
    private final List<KeyChange> changes;
    private final long ballot;
    private final Deadline deadline;
    private final List<KeyChange> proposing = new ArrayList<>();
    private final Accept.Builder accept = Accept.newBuilder();
    private final List<StagedBytes> payloads = new ArrayList<>();
    private final Map<KeyChange, Write> lackingBytes = new LinkedHashMap<>();
    private final List<KeyChange> left = new ArrayList<>();
    private final PeerReplies promises = new PeerReplies();
    private final PeerReplies votes = new PeerReplies();
    private @Nullable PeerReplies tooFew;

    PaxosRound(Caller caller, Holders holders, List<KeyChange> changes, long ballot, Deadline deadline) {
        this.caller = caller;
        this.changes = changes;
        this.holders = holders;
        this.ballot = ballot;
        this.deadline = deadline;
    }

    /** The first step. */
    void prepare() {
        Request request = request()
                .setPrepare(Prepare.newBuilder()
                        .setBallot(ballot)
                        .addAllKeys(Lists.transform(changes, KeyChange::key))
                        .setCreating(changes.stream().anyMatch(KeyChange::isCreate)))
                .build();
        holders.all().forEach(node -> promises.expect(node, caller.call(node, request)));
    }

    /** The second step, which waits for the promises. */
    void propose() {
        awaitPromises();
        long deletedBy = highest(Response::getDeletedBy);
        for (int position = 0; position < changes.size(); position++) {
            VoteTally tally = promised(promises.answers(), position);
            if (!tally.isOfQuorum()) {
                left.add(changes.get(position));
            } else {
                changes.get(position).hearOfDeletions(tally, deletedBy);
                plan(changes.get(position), tally);
            }
        }
        if (!proposing.isEmpty()) {
            sendProposals();
        }
    }

    /** The last step, which waits for the votes. Returns the changes that need another round. */
    List<KeyChange> conclude() {
        if (!proposing.isEmpty()) {
            awaitMajority(votes, proposing.size(), PeerReplies.STRAGGLER_NANOS, this::isAccepted);
        }
        for (int position = 0; position < proposing.size(); position++) {
            KeyChange change = proposing.get(position);
            if (!isAccepted(votes.answers(), position) || !change.finish(accept.getProposals(position))) {
                left.add(change);
            }
        }
        return left;
    }

    /** Unfinished writes that these changes must complete first, and so need the bytes of. */
    List<Map.Entry<KeyChange, Write>> lackingBytes(int limit) {
        return lackingBytes.entrySet().stream().limit(limit).toList();
    }

    RequestException obstacle() {
        return tooFew == null
                ? Failure.UNAVAILABLE.because("other requests kept overtaking this one in the store")
                : tooFew.shortfall();
    }

    private void awaitPromises() {
        long graceNanos =
                changes.stream().allMatch(KeyChange::isRepair) ? REPAIR_GRACE_NANOS : PeerReplies.STRAGGLER_NANOS;
        awaitMajority(
                promises,
                changes.size(),
                graceNanos,
                (answers, position) -> promised(answers, position).isDecided());
        if (!holders.isQuorum(node -> !promises.failedWith(node, DiskSpace.FULL))) {
            throw promises.shortfall();
        }
    }

    private long highest(ToLongFunction<Response> ofPromise) {
        return promises.answers().values().stream().mapToLong(ofPromise).reduce(0, Math::max);
    }

    private Request.Builder request() {
        return Request.newBuilder().setEpoch(holders.epoch());
    }

    /** Leaves out the promise of a node that has recovered since, and so may have forgotten it. */
    private VoteTally promised(Map<String, Response> answers, int position) {
        Map<String, Response> standing = Maps.filterEntries(
                granted(answers, position),
                promise -> answers.values().stream()
                        .allMatch(other -> other.getFencesOrDefault(promise.getKey(), 0)
                                <= promise.getValue().getFloor()));
        return VoteTally.of(standing, position, holders);
    }

    private static Map<String, Response> granted(Map<String, Response> answers, int position) {
        return Maps.filterValues(answers, answer -> answer.getGranted(position));
    }

    private void plan(KeyChange change, VoteTally heard) {
        // The vote to be repaired is with a holder that has not been heard, and may be for the last copy.
        if (change.isRepair() && heard.latest().getBallot() == 0 && !heard.isOfAll()) {
            change.finish(Optional.empty());
            return;
        }
        boolean lost = heard.isOfAll() && heard.write().isPresent() && !heard.hasCopy();
        // A write that only one voted for never existed, and the others are a majority that may decide without it.
        // Repair drops it, because its writer may have died so long ago that nothing would collect it any more.
        boolean abandoned = (lost || change.isRepair())
                && heard.write().isPresent()
                && !mayHaveLostVotes(heard)
                && heard.withoutLatestWrite().isOfQuorum();
        VoteTally tally = abandoned ? heard.withoutLatestWrite() : heard;

        Optional<Write> next = change.applyTo(tally);
        if (!abandoned && change.isMetBy(tally, next)) {
            change.finish(next);
            return;
        }
        Proposal.Builder proposal = Proposal.newBuilder().setKey(change.key());
        next.ifPresent(proposal::setWrite);
        Optional<StagedBytes> bytes = next.flatMap(change::bytesOf);
        if (bytes.isPresent()) {
            proposal.setPayload(bytes.get().payload()).setCompleting(!change.isCreate());
            payloads.add(bytes.get());
        } else if (tally.isDecided() || (lost && !abandoned)) {
            proposal.setBytesMayFollow(true);
        } else if (next.isPresent() && !tally.hasEnoughCopies()) {
            // Votes without bytes could decide for a write whose only copy a rival round then replaces.
            lackingBytes.put(change, next.get());
            left.add(change);
            return;
        }
        Proposal made = proposal.build();
        change.proposing(made, ballot, holders);
        accept.addProposals(made);
        proposing.add(change);
    }

    /**
     * Whether the latest write may be from before a rebuild or a vouch. A repair that was cut short leaves its last copy
     * with a newer ballot, so the write's own time counts too.
     */
    private boolean mayHaveLostVotes(VoteTally heard) {
        long unsureThrough = highest(Response::getUnsureThrough);
        long writtenNanos =
                TimeUnit.MILLISECONDS.toNanos(heard.latest().getWrite().getWrittenAtMs());
        return heard.latest().getBallot() <= unsureThrough || (heard.hasCopy() && writtenNanos < unsureThrough);
    }

    private void sendProposals() {
        Request request = request().setAccept(accept.setBallot(ballot)).build();
        for (String node : holders.all()) {
            CompletableFuture<?>[] delivered =
                    payloads.stream().map(staged -> staged.settledAt(node)).toArray(CompletableFuture<?>[]::new);
            CompletableFuture<Response> answer =
                    CompletableFuture.allOf(delivered).thenCompose(_ -> caller.call(node, request));
            payloads.forEach(staged -> staged.proposedTo(node, answer));
            votes.expect(node, answer);
        }
    }

    private boolean isAccepted(Map<String, Response> answers, int position) {
        return holders.haveAnswered(granted(answers, position));
    }

    /** Waits for a majority, and a little for the rest unless the majority were {@code enough} for every key. */
    private void awaitMajority(
            PeerReplies replies, int keys, long graceNanos, BiPredicate<Map<String, Response>, Integer> enough) {
        if (replies.awaitUntil(holders::haveAnswered, deadline.remainingNanos())) {
            replies.awaitUntil(
                    answers -> IntStream.range(0, keys).allMatch(position -> enough.test(answers, position)),
                    graceNanos);
        } else {
            tooFew = replies;
        }
    }
}
