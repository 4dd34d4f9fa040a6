package io.tallyhouse.store.repair;

import io.tallyhouse.store.agreement.Coordinator;
import io.tallyhouse.store.agreement.Placement;
import io.tallyhouse.store.format.Response;
import io.tallyhouse.store.format.Standing;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Tells from memory whether an acknowledged write may have been lost. That takes a group without a majority, and then
 * an operator's word, or a backup that is brought back. It asks the holders only while it is being asked itself.
 */
public final class Losses {
    private static final long ASK_EVERY_NANOS = 500_000_000;
    /** Less than the time for which a group is stopped before it can be rebuilt. */
    private static final long MEMORY_NANOS = 2_000_000_000;

    private final Coordinator coordinator;
    private final long startedNanos = System.nanoTime();
    private final AtomicLong askedNanos = new AtomicLong(System.nanoTime() - ASK_EVERY_NANOS);
    private final AtomicLong unsureThrough = new AtomicLong();
    private volatile long wholeAtNanos = System.nanoTime() - MEMORY_NANOS;

    public Losses(Coordinator coordinator) {
        this.coordinator = coordinator;
    }

    public boolean areRuledOutFor(long writtenAtMs) {
        long nowNanos = System.nanoTime();
        long lastNanos = askedNanos.get();
        if (nowNanos - lastNanos >= ASK_EVERY_NANOS && askedNanos.compareAndSet(lastNanos, nowNanos)) {
            ask(nowNanos);
        }
        return nowNanos - wholeAtNanos < MEMORY_NANOS
                && TimeUnit.MILLISECONDS.toNanos(writtenAtMs) > unsureThrough.get()
                && isSinceTheStart(writtenAtMs, nowNanos);
    }

    /** A backup can pass for a power cut, but every node restarts for it. The clock may have been wrong at the start. */
    private boolean isSinceTheStart(long writtenAtMs, long nowNanos) {
        return coordinator.clock().millis() - writtenAtMs <= TimeUnit.NANOSECONDS.toMillis(nowNanos - startedNanos);
    }

    private void ask(long nowNanos) {
        Placement placement = coordinator.placement();
        Map<String, Response> current = new ConcurrentHashMap<>();
        for (String node : placement.nodes()) {
            var _ = coordinator.peers().call(node, PartnerPoller.question()).thenAccept(answer -> {
                unsureThrough.accumulateAndGet(answer.getUnsureThrough(), Math::max);
                if (answer.getReport().getStanding() == Standing.CURRENT) {
                    current.put(node, answer);
                }
                if (placement.isCoveredBy(current)) {
                    wholeAtNanos = nowNanos;
                }
            });
        }
    }
}
