package io.tallyhouse.store;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tallyhouse.store.format.Request;
import io.tallyhouse.store.format.Response;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/**
 * Sends the relayed writes that no caller needs an answer to, many to a message. One goes at once if its node has been
 * sent none for a while, so only a busy node waits. It never blocks.
 */
final class ThirdCopies {
    /** A message of this size costs by its bytes, so waiting for more would save nothing. */
    private static final int ENOUGH_BYTES = 128 << 10;

    private final Peers peers;
    private final Executor afterDelay;
    private final Map<String, Lane> lanes = new ConcurrentHashMap<>();

    ThirdCopies(Peers peers, Duration delay) {
        this.peers = peers;
        this.afterDelay = CompletableFuture.delayedExecutor(delay.toNanos(), NANOSECONDS, Runnable::run);
    }

    CompletableFuture<Response> send(String node, Request request) {
        return lanes.computeIfAbsent(node, Lane::new).add(request);
    }

    /** Sends what waits for the node, since a caller needs its answer after all. */
    void hurry(String node) {
        lanes.computeIfAbsent(node, Lane::new).take().send();
    }

    /** Calls are made outside its lock, since one that fails at once runs its caller's next step. */
    private final class Lane {
        private final String node;
        private MergedCalls waiting = new MergedCalls(peers);
        private int waitingBytes;
        private boolean gathering;
        private boolean used;

        Lane(String node) {
            this.node = node;
        }

        CompletableFuture<Response> add(Request request) {
            CompletableFuture<Response> answer;
            boolean due;
            synchronized (this) {
                answer = waiting.call(node, request);
                waitingBytes += request.getSerializedSize();
                due = !gathering || waitingBytes >= ENOUGH_BYTES;
                used = gathering;
                gather();
            }
            if (due) {
                take().send();
            }
            return answer;
        }

        synchronized MergedCalls take() {
            MergedCalls taken = waiting;
            waiting = new MergedCalls(peers);
            waitingBytes = 0;
            return taken;
        }

        private void gather() {
            if (!gathering) {
                gathering = true;
                afterDelay.execute(this::sendGathered);
            }
        }

        private void sendGathered() {
            synchronized (this) {
                gathering = false;
                if (used) {
                    used = false;
                    gather();
                }
            }
            take().send();
        }
    }
}
