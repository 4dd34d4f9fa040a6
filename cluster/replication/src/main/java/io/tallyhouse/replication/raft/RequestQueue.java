package io.tallyhouse.replication.raft;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.replication.wire.Origin;
import io.tallyhouse.replication.wire.Reply;
import io.tallyhouse.runtime.scheduler.FairQueue;
import io.tallyhouse.runtime.scheduler.Payer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Requests that wait for a leader, which takes them by tenant in turn. It takes only so many bytes before some have been
 * answered, since nothing can pass a command that is in the log. When it is full, the tenant that holds the most
 * loses its newest requests. Thread-safe.
 */
final class RequestQueue {
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private static final int OVERHEAD_BYTES = 1024;
    private static final int CREDIT_BYTES = 32 << 10;
    /** A larger request is long work, whoever sent it. */
    private static final int SHORT_REQUEST_BYTES = 128 << 10;

    /** About 600 small commits, which is enough for tens of thousands a second. */
    private static final long SHORT_BYTES_IN_FLIGHT = 1 << 20;
    /** A short command waits behind at most this much long work, and one command more. */
    private static final long LONG_BYTES_IN_FLIGHT = 48 << 10;
    /** Where an entry takes longer to replicate, long work needs that many times more in flight to keep its rate. */
    private static final long USUAL_ROUND_NANOS = 4_000_000;

    private static final int MOST_ROUNDS = 64;

    /** One command or query. */
    static final class Request {
        private final ByteString payload;
        private final Payer payer;
        private final Origin origin;
        private final int onlyInTerm;
        private final long arrivalNanos;
        private final CompletableFuture<Reply> reply = new CompletableFuture<>();
        private final AtomicReference<QueueRoom.@Nullable Share> share = new AtomicReference<>();
        private volatile boolean isInFlight;

        private Request(ByteString payload, Payer payer, Origin origin, int onlyInTerm, long arrivalNanos) {
            this.origin = origin;
            this.onlyInTerm = onlyInTerm;
            this.payload = payload;
            this.payer = payer;
            this.arrivalNanos = arrivalNanos;
        }

        ByteString payload() {
            return payload;
        }

        Payer payer() {
            return payer;
        }

        Origin origin() {
            return origin;
        }

        boolean isForAnotherTermThan(int term) {
            return origin.getRun() != 0 && onlyInTerm != term;
        }

        long arrivalNanos() {
            return arrivalNanos;
        }

        CompletableFuture<Reply> reply() {
            return reply;
        }

        private long bytes() {
            return (long) payload.size() + OVERHEAD_BYTES;
        }

        private void releaseRoom() {
            QueueRoom.Share held = share.getAndSet(null);
            if (held != null) {
                held.release(bytes());
            }
        }
    }

    /** Short and long requests each have one, so that neither kind can starve the other. */
    private record Lane(FairQueue<Integer, Request> waiting, AtomicLong bytesInFlight) {
        Lane() {
            this(new FairQueue<>(CREDIT_BYTES), new AtomicLong());
        }

        boolean hasNext(long mostInFlight) {
            return !waiting.isEmpty() && bytesInFlight.get() < mostInFlight;
        }

        Request next() {
            Request request = requireNonNull(waiting.poll());
            waiting.charge(request.payer.tenant(), request.bytes());
            bytesInFlight.addAndGet(request.bytes());
            request.isInFlight = true;
            return request;
        }
    }

    private final Lane shortLane = new Lane();
    private final Lane longLane = new Lane();
    private final QueueRoom room = new QueueRoom();
    private final LongSupplier nanoTime;
    private final Reply overloaded;
    private volatile long mostLongInFlight = LONG_BYTES_IN_FLIGHT;
    private boolean tookLong;
    private boolean closed;

    RequestQueue(int group, LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
        this.overloaded =
                LeaderReplies.failure(Failure.UNAVAILABLE, "group " + group + " is not keeping up with its requests");
    }

    CompletableFuture<Reply> add(ByteString payload, Payer payer) {
        return add(payload, payer, Origin.getDefaultInstance(), 0);
    }

    CompletableFuture<Reply> add(ByteString payload, Payer payer, Origin origin, int onlyInTerm) {
        Request request = new Request(payload, payer, origin, onlyInTerm, nanoTime.getAsLong());
        receive(request, true);
        return request.reply;
    }

    /** A request that need not wait. It counts against the bound until it is answered, which it is at once if refused. */
    Request admit(ByteString payload, Payer payer) {
        Request request = new Request(payload, payer, Origin.getDefaultInstance(), 0, nanoTime.getAsLong());
        receive(request, false);
        return request;
    }

    synchronized boolean isClosed() {
        return closed;
    }

    synchronized boolean isEmpty() {
        return shortLane.waiting.isEmpty() && longLane.waiting.isEmpty();
    }

    /** Whether {@link #take} would return any. An answer can change that. */
    synchronized boolean hasNext() {
        return shortLane.hasNext(SHORT_BYTES_IN_FLIGHT) || longLane.hasNext(mostLongInFlight);
    }

    /** The commands for one entry. The last may pass the bound on its bytes. */
    synchronized List<Request> take(int maxCount, long maxBytes) {
        List<Request> taken = new ArrayList<>();
        for (long takenBytes = 0; taken.size() < maxCount && takenBytes < maxBytes && hasNext(); ) {
            boolean isLong =
                    longLane.hasNext(mostLongInFlight) && !(tookLong && shortLane.hasNext(SHORT_BYTES_IN_FLIGHT));
            tookLong = isLong;
            taken.add((isLong ? longLane : shortLane).next());
            takenBytes += taken.getLast().payload.size();
        }
        return taken;
    }

    /** The short ones come first. */
    List<Request> takeAll() {
        return removeOldest(_ -> true);
    }

    /** Refuses those that are not to be kept. The rest go to the back of their tenants' lines, in their order. */
    void keepOnly(Predicate<ByteString> kept, Reply refusal) {
        List<Request> refused = new ArrayList<>();
        synchronized (this) {
            for (Request request : takeAll()) {
                if (kept.test(request.payload)) {
                    laneOf(request).waiting.add(request.payer.tenant(), request);
                } else {
                    refused.add(request);
                }
            }
        }
        answer(refused, refusal);
    }

    /** Tells it how long the latest entry took to reach a majority. */
    void replicatedIn(long nanos) {
        mostLongInFlight = LONG_BYTES_IN_FLIGHT * Math.clamp(nanos / USUAL_ROUND_NANOS, 1, MOST_ROUNDS);
    }

    /** The first answer counts. */
    void answer(Request request, Reply reply) {
        if (request.reply.complete(reply)) {
            request.releaseRoom();
            if (request.isInFlight) {
                laneOf(request).bytesInFlight.addAndGet(-request.bytes());
            }
        }
    }

    void answer(List<Request> requests, Reply reply) {
        requests.forEach(request -> answer(request, reply));
    }

    void redirectAll() {
        answer(takeAll(), LeaderReplies.NOT_LEADER);
    }

    void refuseOverdue() {
        answer(removeOldest(this::isOverdue), overloaded);
        synchronized (this) {
            room.forgetIdle();
        }
    }

    boolean isOverdue(Request request) {
        return isOverdue(request.arrivalNanos());
    }

    boolean isOverdue(long sinceNanos) {
        return nanoTime.getAsLong() - sinceNanos > PATIENCE.toNanos();
    }

    void close() {
        synchronized (this) {
            closed = true;
        }
        redirectAll();
    }

    Reply overloaded() {
        return overloaded;
    }

    /** Answers are given outside the lock, since they run their senders' code. */
    private void receive(Request request, boolean waits) {
        List<Request> displaced = new ArrayList<>(0);
        Optional<Reply> refusal = enter(request, waits, displaced);
        answer(displaced, overloaded);
        refusal.ifPresent(reply -> answer(request, reply));
    }

    /** Returns the refusal, if any. */
    private synchronized Optional<Reply> enter(Request request, boolean waits, List<Request> displaced) {
        if (closed) {
            return Optional.of(LeaderReplies.NOT_LEADER);
        }
        QueueRoom.Share share = room.of(request.payer.tenant());
        long bytes = request.bytes();
        while (!share.fits(bytes)) {
            Request newest = removeNewestOfAny(share.heavierWith(bytes));
            if (newest == null) {
                break;
            }
            newest.releaseRoom();
            displaced.add(newest);
        }
        if (!share.fits(bytes) && !share.fitsInReserve(bytes)) {
            return Optional.of(overloaded);
        }
        share.take(bytes);
        request.share.set(share);
        if (waits) {
            laneOf(request).waiting.add(share.tenant, request);
        }
        return Optional.empty();
    }

    /** A tenant's long work goes before its short. */
    private @Nullable Request removeNewestOfAny(List<QueueRoom.Share> shares) {
        for (QueueRoom.Share share : shares) {
            for (Lane lane : List.of(longLane, shortLane)) {
                Request newest = lane.waiting.removeNewestOf(share.tenant);
                if (newest != null) {
                    return newest;
                }
            }
        }
        return null;
    }

    private synchronized List<Request> removeOldest(Predicate<Request> test) {
        List<Request> removed = shortLane.waiting.removeOldest(test);
        removed.addAll(longLane.waiting.removeOldest(test));
        return removed;
    }

    private Lane laneOf(Request request) {
        return request.payer.isLong() || request.payload.size() > SHORT_REQUEST_BYTES ? longLane : shortLane;
    }
}
