package io.tallyhouse.bench.iceberg;

import io.tallyhouse.bench.load.Latency;
import io.tallyhouse.model.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Each writer starts its next commit when the last has ended. */
final class ClosedLoop {
    private static final Logger LOG = LoggerFactory.getLogger(ClosedLoop.class);
    private static final long MISS = -1;

    /**
     * @param acknowledged the warm-up's commits included
     * @param commit of those that began in the timed part
     * @param serverCpuMicrosPerCommit of every other process that the benchmark started: nodes, peer and database
     */
    record Result(
            long acknowledged,
            long commitsPerSecond,
            Latency commit,
            long serverCpuMicrosPerCommit,
            long clientCpuMicrosPerCommit) {}

    private final long startNanos;
    private final long endNanos;
    private final LongAdder acknowledged = new LongAdder();

    private ClosedLoop(Duration warmUp, Duration timed) {
        startNanos = System.nanoTime() + warmUp.toNanos();
        endNanos = startNanos + timed.toNanos();
    }

    static Result run(List<TableAppender> writers, Duration warmUp, Duration timed) throws InterruptedException {
        ClosedLoop loop = new ClosedLoop(warmUp, timed);
        try (ExecutorService threads = Executors.newFixedThreadPool(writers.size())) {
            List<CompletableFuture<LongStream>> times = writers.stream()
                    .map(writer -> CompletableFuture.supplyAsync(() -> loop.write(writer), threads))
                    .toList();
            Sample before = loop.sampleAt(loop.startNanos);
            Sample after = loop.sampleAt(loop.endNanos);
            Latency latency = Latency.of(times.stream().flatMapToLong(Futures::await));
            long commits = after.commits - before.commits;
            return new Result(
                    loop.acknowledged.sum(),
                    Math.round(commits * 1e9 / (after.nanos - before.nanos)),
                    latency,
                    (after.serverCpuMicros - before.serverCpuMicros) / Math.max(1, commits),
                    (after.clientCpuMicros - before.clientCpuMicros) / Math.max(1, commits));
        }
    }

    private LongStream write(TableAppender writer) {
        LongStream.Builder times = LongStream.builder();
        while (System.nanoTime() - endNanos < 0) {
            Runnable commit = writer.prepare();
            long beganNanos = System.nanoTime();
            long nanos = MISS;
            try {
                commit.run();
                nanos = System.nanoTime() - beganNanos;
                acknowledged.increment();
            } catch (RuntimeException failed) {
                LOG.warn("A commit failed: {}", failed.toString());
            }
            if (beganNanos - startNanos >= 0) {
                times.add(nanos);
            }
        }
        return times.build();
    }

    private record Sample(long nanos, long commits, long clientCpuMicros, long serverCpuMicros) {}

    private Sample sampleAt(long nanos) throws InterruptedException {
        Thread.sleep(Duration.ofNanos(nanos - System.nanoTime()));
        ProcessHandle self = ProcessHandle.current();
        return new Sample(
                System.nanoTime(),
                acknowledged.sum(),
                cpuMicros(Stream.of(self)),
                cpuMicros(self.parent().orElseThrow().descendants().filter(process -> !process.equals(self))));
    }

    private static long cpuMicros(Stream<ProcessHandle> processes) {
        return processes
                .flatMap(process -> process.info().totalCpuDuration().stream())
                .mapToLong(time -> time.toNanos() / 1000)
                .sum();
    }
}
