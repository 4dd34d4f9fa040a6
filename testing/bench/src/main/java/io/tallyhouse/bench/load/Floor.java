package io.tallyhouse.bench.load;

import io.tallyhouse.bench.http.Driver;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.LongStream;

/**
 * What the hardware takes with none of our code in the way, sampled beside a run's timed part.
 *
 * @param roundTrip a TCP handshake, which a node's kernel answers
 * @param sync overwriting one block and syncing it, on the generator's own disk
 */
public record Floor(Latency roundTrip, Latency sync) {
    private static final Duration INTERVAL = Duration.ofMillis(50);
    private static final int BLOCK_BYTES = 4096;

    private interface Probe {
        void run(int ordinal) throws IOException;
    }

    /** Starts the probes. The future completes when the timed part ends. */
    public static CompletableFuture<Floor> beside(List<URI> nodes, Path directory, Workload workload, RunClock clock) {
        List<InetSocketAddress> addresses =
                nodes.stream().map(Driver::addressOf).toList();
        Probe handshake = ordinal -> {
            try (Socket socket = new Socket(Proxy.NO_PROXY)) {
                socket.connect(addresses.get(ordinal % addresses.size()), (int) Driver.PATIENCE.toMillis());
            }
        };
        return onOwnThread(() -> sample(handshake, workload, clock))
                .thenCombine(onOwnThread(() -> sampleSyncs(directory, workload, clock)), Floor::new);
    }

    public Floor plus(Floor other) {
        return new Floor(roundTrip.plus(other.roundTrip), sync.plus(other.sync));
    }

    public void print(PrintWriter out, ClusterUsage usage) {
        double logSyncMs = usage.logSyncMicros() / 1e3 / Math.max(1, usage.logSyncs());
        WriterReport.line(out, "round trip", roundTrip);
        WriterReport.line(out, "sync here", sync);
        WriterReport.line(
                out,
                "floor",
                String.format(
                        Locale.ROOT,
                        "%.2f ms for a commit: two median round trips, and the nodes' mean log sync of %.2f ms",
                        2 * roundTrip.p50Ms() + logSyncMs,
                        logSyncMs));
    }

    private static Latency sampleSyncs(Path directory, Workload workload, RunClock clock)
            throws IOException, InterruptedException {
        Path file = Files.createTempFile(Files.createDirectories(directory), "tallyhouse-floor-", "");
        try (FileChannel channel =
                FileChannel.open(file, StandardOpenOption.WRITE, StandardOpenOption.DELETE_ON_CLOSE)) {
            ByteBuffer block = ByteBuffer.allocateDirect(BLOCK_BYTES);
            return sample(
                    ordinal -> {
                        channel.write(block.clear().putInt(0, ordinal), 0);
                        channel.force(false);
                    },
                    workload,
                    clock);
        }
    }

    private static Latency sample(Probe probe, Workload workload, RunClock clock) throws InterruptedException {
        LongStream.Builder nanos = LongStream.builder();
        long dueNanos = workload.warmUpNanos();
        for (int ordinal = 0; dueNanos < workload.endNanos(); ordinal++) {
            clock.awaitUnlessPast(dueNanos);
            long startNanos = System.nanoTime();
            try {
                probe.run(ordinal);
                nanos.add(System.nanoTime() - startNanos);
            } catch (IOException missed) {
                nanos.add(-1);
            }
            dueNanos = clock.elapsedNanos() + INTERVAL.toNanos();
        }
        return Latency.of(nanos.build());
    }

    /** Not a virtual one, whose waking would be timed too. */
    private static CompletableFuture<Latency> onOwnThread(Callable<Latency> sampling) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return sampling.call();
                    } catch (Exception failed) {
                        throw new CompletionException(failed);
                    }
                },
                Thread.ofPlatform().daemon()::start);
    }
}
