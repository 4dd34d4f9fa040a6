package io.tallyhouse.store.agreement;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tallyhouse.store.format.Request;
import io.tallyhouse.store.format.Response;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Sends relayed writes many to a message. One leaves at once unless another has just left, and then it waits for the
 * end of that one's gap. It never blocks.
 */
final class RelayedCalls {
    /** A message of this size costs by its bytes, so waiting for more would save nothing. */
    private static final int ENOUGH_BYTES = 128 << 10;

    private final Peers peers;
    private final Executor afterGap;
    private MergedCalls waiting;
    private int waitingBytes;
    private boolean inGap;

    RelayedCalls(Peers peers, Duration gap) {
        this.peers = peers;
        this.afterGap = CompletableFuture.delayedExecutor(gap.toNanos(), NANOSECONDS, Runnable::run);
        this.waiting = new MergedCalls(peers);
    }

    /** One answer for each node, in order. */
    List<CompletableFuture<Response>> send(List<String> nodes, Request request) {
        List<CompletableFuture<Response>> answers;
        MergedCalls due;
        synchronized (this) {
            answers = nodes.stream().map(node -> waiting.call(node, request)).toList();
            waitingBytes += request.getSerializedSize();
            if (inGap && waitingBytes < ENOUGH_BYTES) {
                return answers;
            }
            due = take();
        }
        // Outside the lock, since a call that fails at once runs its caller's next step.
        due.send();
        return answers;
    }

    private void endGap() {
        MergedCalls due;
        synchronized (this) {
            inGap = false;
            if (waitingBytes == 0) {
                return;
            }
            due = take();
        }
        due.send();
    }

    /** Begins a gap, unless one is under way. */
    private MergedCalls take() {
        if (!inGap) {
            inGap = true;
            afterGap.execute(this::endGap);
        }
        MergedCalls taken = waiting;
        waiting = new MergedCalls(peers);
        waitingBytes = 0;
        return taken;
    }
}
