package io.tallyhouse.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.io.ByteStreams;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tallyhouse.membership.Cluster;
import io.tallyhouse.model.ClusterSecret;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.ObjectVersion;
import io.tallyhouse.model.store.SizedVersion;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.runtime.DiskMark;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.transport.NettyTransport;
import io.tallyhouse.transport.Service;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Times the store alone: three holders in this process, with real sockets and disks and default settings. Arguments:
 * an empty directory, the number of small objects, the MiB of the large one, and the puts a second at which to follow
 * small objects from put to purge; zero skips any of them. Each further one is a window, through which ticks are timed.
 */
final class StoreBenchmark {
    private static final List<String> NODES = List.of("a", "b", "c");
    /** Holds nothing, like most nodes of a large cluster for any one key. */
    private static final String OUTSIDER = "outsider";

    private static final ClusterSecret SECRET = new ClusterSecret("the secret of a benchmark's cluster");

    /** What a third of the writers upload at once, at 5,000 writes a second. */
    private static final int TICK_OBJECTS = 2_700;

    private static final int TICKS = 15;

    private final Path root;
    private final Map<String, NettyTransport> transports = new HashMap<>();
    private final Map<String, StoreService> services = new ConcurrentHashMap<>();
    private final Map<String, MeterRegistry> meters = new HashMap<>();
    private final List<String> tables =
            Stream.generate(() -> UUID.randomUUID() + "/").limit(1_000).toList();
    private final byte[] noise = StoreCluster.bytes(1, 1 << 20);

    private StoreBenchmark(Path root) {
        this.root = root;
    }

    static void main(String[] arguments) throws IOException {
        StoreBenchmark benchmark = new StoreBenchmark(Path.of(arguments[0]));
        try {
            benchmark.run(
                    Integer.parseInt(arguments[1]), Long.parseLong(arguments[2]) << 20, Integer.parseInt(arguments[3]));
            Stream.of(arguments).skip(4).map(Integer::parseInt).forEach(benchmark::drainTicks);
        } finally {
            for (String node : List.copyOf(benchmark.services.keySet())) {
                benchmark.wipe(node);
            }
        }
    }

    private void run(int count, long largeBytes, int putsPerSecond) throws IOException {
        for (String node : NODES) {
            start(node);
        }
        NODES.forEach(node -> awaitZero(node, "store.recovering"));
        if (count > 0) {
            useSmall(count);
        }
        if (largeBytes > 0) {
            streamLarge(largeBytes);
        }
        if (putsPerSecond > 0) {
            start(OUTSIDER);
            deleteAll("warm-up: delete", putAll("warm-up: put", 20_000, 64));
            for (String node : List.of(OUTSIDER, "a", OUTSIDER, "a")) {
                followLives(node, putsPerSecond);
            }
        }
    }

    /** Each node has one thread in place of its front, which keeps so many puts under way. */
    private void drainTicks(int window) {
        List<ExecutorService> fronts = NODES.stream()
                .map(_ -> Executors.newSingleThreadExecutor(
                        Thread.ofPlatform().name("front").factory()))
                .toList();
        long[] millis = new long[TICKS];
        timed("ticks, window of " + window, (long) TICKS * TICK_OBJECTS, () -> {
            for (int tick = 0; tick < TICKS; tick++) {
                long startNanos = System.nanoTime();
                List<CompletableFuture<?>> writers = new ArrayList<>();
                for (int node = 0; node < NODES.size(); node++) {
                    AtomicInteger left = new AtomicInteger(TICK_OBJECTS / NODES.size());
                    for (int place = 0; place < window; place++) {
                        writers.add(
                                putAfter(CompletableFuture.completedFuture(null), left, via(node), fronts.get(node)));
                    }
                }
                writers.forEach(Futures::await);
                millis[tick] = (System.nanoTime() - startNanos) / 1_000_000;
                LockSupport.parkNanos(100_000_000);
            }
        });
        fronts.forEach(ExecutorService::close);
        Arrays.sort(millis);
        System.out.printf(
                "%26s a tick: least %d ms, median %d, most %d%n", "", millis[0], millis[TICKS / 2], millis[TICKS - 1]);
    }

    private CompletableFuture<?> putAfter(
            CompletableFuture<?> previous, AtomicInteger left, ObjectStore store, Executor front) {
        return previous.thenComposeAsync(
                _ -> {
                    int number = left.decrementAndGet();
                    if (number < 0) {
                        return CompletableFuture.completedFuture(null);
                    }
                    Random random = ThreadLocalRandom.current();
                    int start = random.nextInt(1 << 19);
                    byte[] content = Arrays.copyOfRange(noise, start, start + random.nextInt(2_000, 8_000));
                    return putAfter(store.beginPut(newKey(number), content, ByteString.EMPTY), left, store, front);
                },
                front);
    }

    private String newKey(int number) {
        Random random = ThreadLocalRandom.current();
        UUID file = new UUID(random.nextLong(), random.nextLong());
        return tables.get(number % tables.size()) + "data/" + file + ".parquet";
    }

    /** Reads and deletes 64 at a time, as compaction and collection do for one table. */
    private void followLives(String node, int perSecond) {
        ObjectStore store = services.get(node).objects();
        Queue<StoredObject> stored = new ConcurrentLinkedQueue<>();
        atRate("put via " + node, perSecond, number -> stored.add(putSmall(store, number)));
        List<List<StoredObject>> turns = Lists.partition(List.copyOf(stored), 64);
        timed(
                "read singly",
                stored.size(),
                () -> turns.forEach(turn -> Concurrently.forEach(turn, 32, object -> readThrough(store, object))));
        timed(
                "read together",
                stored.size(),
                () -> turns.forEach(turn -> store.readAll(Lists.transform(
                        turn, object -> new SizedVersion(object.key(), object.writeId(), object.size())))));
        timed("delete and purge", stored.size(), () -> {
            turns.forEach(turn -> store.deleteAll(Lists.transform(turn, StoredObject::version)));
            NODES.forEach(holder -> awaitZero(holder, "store.tombstones"));
        });
    }

    private StoredObject putSmall(ObjectStore store, int number) {
        Random random = ThreadLocalRandom.current();
        return store.put(
                newKey(number), new ByteArrayInputStream(noise, random.nextInt(1 << 19), random.nextInt(3_000, 8_000)));
    }

    private static void readThrough(ObjectStore store, StoredObject object) {
        try (InputStream stored = store.read(object, 0, object.size())) {
            assertThat(ByteStreams.exhaust(stored)).isEqualTo(object.size());
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    private void useSmall(int count) throws IOException {
        deleteAll("warm-up: delete", putAll("warm-up: put", count / 4, 256));
        List<StoredObject> objects = new ArrayList<>(putAll("put, 1 writer", 2_000, 1));
        for (int writers : new int[] {64, 256, 1_024}) {
            objects.addAll(putAll("put, " + writers + " writers", count / 3, writers));
        }
        checkAtRate("warm-up: check", objects, 10_000);
        for (int perSecond : new int[] {10_000, 50_000}) {
            atRate("floor: a thread", perSecond, _ -> {});
            atRate("floor: an empty call", perSecond, this::callNextNode);
            checkAtRate("check", objects, perSecond);
        }
        timed("list, a table at a time", objects.size(), () -> tables.forEach(table -> via(0).list(table, "", 1_000)));
        wipe("c");
        checkAtRate("check, one node dead", objects, 10_000);
        start("c");
        timed("empty disk: catch up", objects.size(), () -> awaitZero("c", "store.recovering"));
        timed("empty disk: refill", objects.size(), () -> awaitZero("c", "store.copies.wanted"));
        deleteAll("delete", objects);
        timed("purge", objects.size(), () -> NODES.forEach(node -> awaitZero(node, "store.tombstones")));
    }

    private List<StoredObject> putAll(String name, int count, int writers) {
        Queue<StoredObject> objects = new ConcurrentLinkedQueue<>();
        Queue<Long> nanos = new ConcurrentLinkedQueue<>();
        List<Integer> numbers = IntStream.range(0, count).boxed().toList();
        timed(
                name,
                count,
                () -> Concurrently.forEach(numbers, writers, number -> {
                    long startNanos = System.nanoTime();
                    objects.add(putSmall(via(number), number));
                    nanos.add(System.nanoTime() - startNanos);
                }));
        printLatency(nanos);
        return List.copyOf(objects);
    }

    private void checkAtRate(String name, List<StoredObject> objects, int perSecond) {
        atRate(
                name,
                perSecond,
                call -> via(call)
                        .stat(objects.get(objects.size() - 1 - call % objects.size())
                                .key())
                        .orElseThrow());
    }

    private void callNextNode(int call) {
        Futures.await(transports
                .get(NODES.get(call % 3))
                .call(NODES.get((call + 1) % 3), Service.QUERY, ByteString.EMPTY, Duration.ofSeconds(5)));
    }

    /** Open loop: latency counts from when each call was due. */
    private static void atRate(String name, int perSecond, IntConsumer work) {
        Queue<Long> nanos = new ConcurrentLinkedQueue<>();
        int count = 5 * perSecond;
        timed(name, count, () -> {
            try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
                long startNanos = System.nanoTime();
                for (int call = 0; call < count; call++) {
                    long dueNanos = startNanos + call * 1_000_000_000L / perSecond;
                    LockSupport.parkNanos(dueNanos - System.nanoTime());
                    int number = call;
                    threads.execute(() -> {
                        work.accept(number);
                        nanos.add(System.nanoTime() - dueNanos);
                    });
                }
            }
        });
        assertThat(nanos).hasSize(count);
        printLatency(nanos);
    }

    private void deleteAll(String name, List<StoredObject> objects) {
        List<ObjectVersion> versions = Lists.transform(objects, StoredObject::version);
        timed(name, objects.size(), () -> Lists.partition(versions, 1_000).forEach(via(0)::deleteAll));
    }

    private void streamLarge(long bytes) {
        InputStream content =
                new SequenceInputStream(Collections.enumeration(Stream.generate(() -> new ByteArrayInputStream(noise))
                        .limit(bytes >> 20)
                        .toList()));
        timed("large put (MiB)", bytes >> 20, () -> via(0).put("large", content));
        timed(
                "large read (MiB)",
                bytes >> 20,
                () -> readThrough(via(1), via(1).stat("large").orElseThrow()));
    }

    private ObjectStore via(int number) {
        return services.get(NODES.get(number % Math.min(NODES.size(), services.size())))
                .objects();
    }

    private void awaitZero(String node, String gauge) {
        while (meters.get(node).get(gauge).gauge().value() > 0) {
            LockSupport.parkNanos(10_000_000);
        }
    }

    private void start(String node) throws IOException {
        NettyTransport transport =
                new NettyTransport(node, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), SECRET);
        transport.setLevel(Level.NEWEST);
        transport.onCall(Service.QUERY, (_, request) -> CompletableFuture.completedFuture(request));
        transports.put(node, transport);
        Map<String, String> addresses = new HashMap<>();
        transports.forEach((id, each) -> addresses.put(id, "127.0.0.1:" + each.port()));
        transports.values().forEach(each -> each.setPeers(addresses));
        Cluster cluster = new TestMap(NODES, List.of(NODES));
        meters.put(node, new SimpleMeterRegistry());
        services.put(
                node,
                StoreService.start(
                        root.resolve(node),
                        transport,
                        cluster,
                        Settings.DEFAULTS,
                        InstantSource.system(),
                        meters.get(node)));
    }

    private void wipe(String node) throws IOException {
        transports.remove(node).close();
        services.remove(node).close();
        if (NODES.contains(node)) {
            MoreFiles.deleteRecursively(root.resolve(node));
            Files.delete(DiskMark.fileFor(root.resolve(node)));
            Files.delete(root.resolve(node + ".created"));
        }
    }

    private static void timed(String name, long count, Runnable work) {
        Duration cpuBefore = cpuTime();
        Map<String, Long> threadsBefore = cpuNanosByThreadName();
        long startNanos = System.nanoTime();
        work.run();
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        System.out.printf(
                "%-26s %,9d in %5.1f s, %,8.0f a second, %6.1f us of CPU each%n",
                name,
                count,
                seconds,
                count / seconds,
                cpuTime().minus(cpuBefore).toNanos() / 1e3 / count);
        Map<String, Long> micros = new TreeMap<>();
        cpuNanosByThreadName()
                .forEach((thread, nanos) ->
                        micros.put(thread, (nanos - threadsBefore.getOrDefault(thread, 0L)) / 1_000 / count));
        System.out.printf("%26s us by thread: %s%n", "", Maps.filterValues(micros, each -> each > 0));
    }

    /** Leaves out the compiler and the collector. */
    private static Map<String, Long> cpuNanosByThreadName() {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        return Thread.getAllStackTraces().keySet().stream()
                .collect(Collectors.groupingBy(
                        thread -> thread.getName().replaceAll("-\\d.*", ""),
                        Collectors.summingLong(thread -> threads.getThreadCpuTime(thread.threadId()))));
    }

    private static Duration cpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }

    private static void printLatency(Collection<Long> nanos) {
        long[] sorted = nanos.stream().mapToLong(Long::longValue).sorted().toArray();
        System.out.printf(
                "%26s p50 %.2f ms, p99 %.2f ms%n",
                "", sorted[sorted.length / 2] / 1e6, sorted[sorted.length / 100 * 99] / 1e6);
    }
}
