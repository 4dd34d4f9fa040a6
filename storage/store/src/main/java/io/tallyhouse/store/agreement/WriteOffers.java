package io.tallyhouse.store.agreement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.util.HashedWheelTimer;
import io.netty.util.Timeout;
import io.netty.util.Timer;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tallyhouse.store.format.Accept;
import io.tallyhouse.store.format.Outcome;
import io.tallyhouse.store.format.Proposal;
import io.tallyhouse.store.format.Request;
import io.tallyhouse.store.format.Response;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Offers each small write to a holder to {@link WriteRelay}, since its key is most likely new. Nothing here blocks. */
public final class WriteOffers {
    /** How long a relay may hang before rounds go on without it. */
    private static final long LEAST_PATIENCE_NANOS = 50_000_000;

    private static final long MOST_PATIENCE_NANOS = 500_000_000;
    /** When all relays are slow, rounds beside them would only add to the load. */
    private static final int PATIENCE_OVER_USUAL = 4;

    private static final int OFFERS_AVERAGED = 16;
    /** A wheel, since setting and cancelling its timers wakes no thread. */
    private static final Timer TIMER =
            new HashedWheelTimer(new DefaultThreadFactory("store-offers", true), 25, MILLISECONDS);

    /**
     * @param outcome never fails
     * @param inTime the same, or {@code OPEN} once the relay has taken too long
     */
    record Offer(
            Holders holders,
            long ballot,
            Proposal proposal,
            CompletableFuture<Outcome> outcome,
            CompletableFuture<Outcome> inTime) {}

    private final Coordinator coordinator;
    private final Overtakers overtakers = new Overtakers();
    private final AtomicLong usualNanos = new AtomicLong();

    public WriteOffers(Coordinator coordinator) {
        this.coordinator = coordinator;
    }

    Overtakers overtakers() {
        return overtakers;
    }

    /** Empty if the write is large, or its group cannot relay. */
    Optional<Offer> make(KeyChange change) {
        Holders holders = coordinator.placement().holders(change.key());
        return WriteRelay.suits(holders)
                ? change.inlineProposal().map(proposal -> make(holders, proposal))
                : Optional.empty();
    }

    /** The ballot is drawn here, so that an offer which arrives after the object's deletion is refused. */
    private Offer make(Holders holders, Proposal proposal) {
        long ballot = coordinator.ballots().next();
        CompletableFuture<Outcome> inTime = new CompletableFuture<>();
        Timeout patience = TIMER.newTimeout(
                _ -> inTime.complete(Outcome.OPEN),
                Math.clamp(PATIENCE_OVER_USUAL * usualNanos.get(), LEAST_PATIENCE_NANOS, MOST_PATIENCE_NANOS),
                NANOSECONDS);
        long startNanos = System.nanoTime();
        CompletableFuture<Outcome> outcome = send(holders, ballot, proposal).handle((answer, failure) -> {
            patience.cancel();
            Outcome known = failure == null ? answer : WriteRelay.wasRefused(failure) ? Outcome.DECLINED : Outcome.OPEN;
            if (known == Outcome.DECIDED) {
                long tookNanos = Math.min(System.nanoTime() - startNanos, MOST_PATIENCE_NANOS);
                usualNanos.updateAndGet(usual -> usual + (tookNanos - usual) / OFFERS_AVERAGED);
            }
            inTime.complete(known);
            return known;
        });
        return new Offer(holders, ballot, proposal, outcome, inTime);
    }

    private CompletableFuture<Outcome> send(Holders holders, long ballot, Proposal proposal) {
        Peers peers = coordinator.peers();
        if (holders.all().contains(peers.self()) && coordinator.relay().isFit()) {
            return coordinator.relay().relay(holders, ballot, proposal);
        }
        Request request = Request.newBuilder()
                .setEpoch(holders.epoch())
                .setOffer(Accept.newBuilder().setBallot(ballot).addProposals(proposal))
                .build();
        List<String> candidates = new ArrayList<>(holders.all());
        candidates.remove(peers.self());
        Collections.rotate(candidates, proposal.getKey().hashCode());
        return peers.call(peers.bestFirst(candidates).next(), request).thenApply(Response::getOutcome);
    }
}
