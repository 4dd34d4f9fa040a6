package io.tallyhouse.replication.benchmark;

import static org.awaitility.Awaitility.await;

import io.tallyhouse.replication.Replicas;
import io.tallyhouse.replication.ReplicationService;
import io.tallyhouse.replication.platform.Disk;
import io.tallyhouse.runtime.DiskMark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Measures three node processes from a fourth. The build does not run it; docs/internals/replication.md has the commands. */
class ReplicationBenchmark {
    private static final int FIRST_PORT = Integer.getInteger("benchmark.port", 27_400);
    private static final Duration RUN = Duration.ofSeconds(Integer.getInteger("benchmark.seconds", 20));

    @TempDir
    Path directory;

    private final Map<String, Process> processes = new TreeMap<>();
    private ReplicationService client;
    private int groups;

    @AfterEach
    void stop() throws IOException, InterruptedException {
        client.close();
        for (String node : ReplicaProcess.NODES) {
            processes.get(node).destroyForcibly().waitFor();
            Files.delete(DiskMark.fileFor(directory.resolve(node).resolve("log")));
        }
        Files.delete(DiskMark.fileFor(directory.resolve(ReplicaProcess.CLIENT).resolve("log")));
    }

    @Test
    void latencyAndFailover() throws IOException, InterruptedException {
        start(24);
        load(10_000, OpenLoop.after(Duration.ofSeconds(10)));
        for (int perSecond : List.of(1000, 10_000, 50_000)) {
            Duration cpuBefore = cpu();
            String result = load(perSecond, OpenLoop.after(RUN));
            long cpuMicros = cpu().minus(cpuBefore).toNanos() / 1000 / (perSecond * RUN.toSeconds());
            System.out.printf(
                    "%d/s: %s; %d us of CPU a command on the three nodes together%n", perSecond, result, cpuMicros);
        }

        CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS).execute(processes.get("a")::destroyForcibly);
        System.out.println("kill -9 at 10000/s: " + load(10_000, OpenLoop.after(Duration.ofSeconds(4))));
        catchUp("a", 10_000);

        signal("STOP", "b", 1);
        System.out.println("pause at 10000/s: " + load(10_000, OpenLoop.after(Duration.ofSeconds(4))));
    }

    @Test
    void copyOfALargeShard() throws IOException, InterruptedException {
        start(1);
        fill(Long.getLong("benchmark.bytes", 2_000_000_000L));
        load(2000, OpenLoop.after(Duration.ofSeconds(10)));
        System.out.println("before, at 2000/s: " + load(2000, OpenLoop.after(RUN)));
        processes.get("c").destroyForcibly().waitFor();
        Disk.deleteTree(directory.resolve("c"));
        catchUp("c", 2000);
    }

    /** With -Dstore.erase-seconds=60 every node is purging all the time. */
    @Test
    void latencyBesideErasure() throws IOException {
        start(8);
        fill(500_000_000);
        load(2000, OpenLoop.after(Duration.ofSeconds(30)));
        System.out.println("at 2000/s: " + load(2000, OpenLoop.after(RUN)));
    }

    private void fill(long bytes) {
        Random random = new Random(1);
        for (long written = 0; written < bytes; written += 1_000_000) {
            Stream.generate(() -> client.groups().propose(random.nextInt(groups), OpenLoop.command(random, 10_000)))
                    .limit(100)
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    private void catchUp(String node, int perSecond) throws IOException {
        long startNanos = System.nanoTime();
        processes.put(node, ReplicaProcess.spawn(node, directory, FIRST_PORT, groups));
        CompletableFuture<Long> healthy = CompletableFuture.supplyAsync(() -> {
            awaitHealthy();
            return System.nanoTime() - startNanos;
        });
        String result = load(perSecond, healthy::isDone);
        System.out.printf(
                "%s started and caught up in %.1f s, at %d/s: %s%n", node, healthy.join() / 1e9, perSecond, result);
    }

    private void start(int groupCount) throws IOException {
        groups = groupCount;
        for (String node : ReplicaProcess.NODES) {
            processes.put(node, ReplicaProcess.spawn(node, directory, FIRST_PORT, groups));
        }
        client = ReplicaProcess.start(ReplicaProcess.CLIENT, directory, FIRST_PORT, groups);
        awaitHealthy();
    }

    private void awaitHealthy() {
        await().atMost(Duration.ofMinutes(5))
                .until(() -> IntStream.range(0, groups)
                        .allMatch(group -> client.replicas()
                                .status(group)
                                .join()
                                .filter(Replicas.Status::healthy)
                                .isPresent()));
    }

    private String load(int perSecond, BooleanSupplier done) {
        return OpenLoop.run(client.groups(), groups, perSecond, done);
    }

    private void signal(String signal, String node, int afterSeconds) throws IOException {
        new ProcessBuilder(
                        "sh",
                        "-c",
                        "sleep %d; kill -%s %d"
                                .formatted(
                                        afterSeconds,
                                        signal,
                                        processes.get(node).pid()))
                .start();
    }

    private Duration cpu() {
        return processes.values().stream()
                .map(process -> process.info().totalCpuDuration().orElseThrow())
                .reduce(Duration.ZERO, Duration::plus);
    }
}
