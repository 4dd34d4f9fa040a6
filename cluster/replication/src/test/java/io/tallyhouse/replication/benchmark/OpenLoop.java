package io.tallyhouse.replication.benchmark;

import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.replication.Groups;
import java.time.Duration;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Proposes 600-byte commands on a schedule, and times each from when it was due. */
final class OpenLoop {
    private static final int COMMAND_BYTES = 600;

    private OpenLoop() {}

    /** Runs until {@code done}, and describes the latencies and the longest wait of any group for a success. */
    static String run(Groups groups, int groupCount, int perSecond, BooleanSupplier done) {
        Queue<Long> latencies = new ConcurrentLinkedQueue<>();
        java.util.concurrent.atomic.AtomicLongArray lastSuccessNanos =
                new java.util.concurrent.atomic.AtomicLongArray(groupCount);
        AtomicLong longestGapNanos = new AtomicLong();
        AtomicLong failures = new AtomicLong();
        Random random = new Random();
        long startNanos = System.nanoTime();
        long sent = 0;
        for (; !done.getAsBoolean(); sent++) {
            long dueNanos = startNanos + sent * 1_000_000_000L / perSecond;
            LockSupport.parkNanos(dueNanos - System.nanoTime());
            int group = random.nextInt(groupCount);
            groups.propose(group, command(random, COMMAND_BYTES)).whenComplete((_, problem) -> {
                long nowNanos = System.nanoTime();
                if (problem != null) {
                    failures.incrementAndGet();
                    return;
                }
                long lastNanos = lastSuccessNanos.getAndSet(group, nowNanos);
                longestGapNanos.accumulateAndGet(lastNanos == 0 ? 0 : nowNanos - lastNanos, Math::max);
                latencies.add(nowNanos - dueNanos);
            });
        }
        long total = sent;
        await().atMost(Duration.ofMinutes(1)).until(() -> latencies.size() + failures.get() == total);
        double[] ms =
                latencies.stream().mapToDouble(nanos -> nanos / 1e6).sorted().toArray();
        return "%d commands, %d failed; p50 %.2f, p99 %.2f, p99.9 %.2f ms; longest gap in a group %d ms"
                .formatted(
                        sent,
                        failures.get(),
                        ms[ms.length / 2],
                        ms[ms.length * 99 / 100],
                        ms[(int) (ms.length * 0.999)],
                        longestGapNanos.get() / 1_000_000);
    }

    static BooleanSupplier after(Duration duration) {
        long endNanos = System.nanoTime() + duration.toNanos();
        return () -> System.nanoTime() - endNanos > 0;
    }

    static ByteString command(Random random, int sizeBytes) {
        byte[] bytes = new byte[sizeBytes];
        random.nextBytes(bytes);
        return UnsafeByteOperations.unsafeWrap(bytes);
    }
}
