package io.tallyhouse.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tallyhouse.membership.Assignment;
import io.tallyhouse.membership.ClusterMap;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.Stoppage;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.runtime.DiskMark;
import io.tallyhouse.runtime.Setting;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.store.agreement.Coordinator;
import io.tallyhouse.store.agreement.Placement;
import io.tallyhouse.store.disk.Formats;
import io.tallyhouse.store.disk.StoreDisk;
import io.tallyhouse.store.disk.Syncer;
import io.tallyhouse.store.format.DiskState;
import io.tallyhouse.store.format.Report;
import io.tallyhouse.store.format.Request;
import io.tallyhouse.store.format.Response;
import io.tallyhouse.transport.InProcessNetwork;
import io.tallyhouse.transport.Service;
import io.tallyhouse.transport.Transport;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.awaitility.core.ThrowingRunnable;

/** Store nodes {@code a}, {@code b}, ... with real directories on an in-process network, and a node with no disk. */
public final class StoreCluster implements AutoCloseable {
    public static final String CLIENT = "client";

    /** Sees each request before it leaves, and decides when it does: now, later or never. */
    @FunctionalInterface
    public interface Interceptor {
        CompletableFuture<?> release(String from, String to, Request request);
    }

    private record Running(StoreService service, MeterRegistry meters, TestMap map) {}

    private static final CompletableFuture<?> AT_ONCE = CompletableFuture.completedFuture(null);

    final InProcessNetwork network = new InProcessNetwork();
    public final List<String> holders;
    public final Map<String, String> settings = new ConcurrentHashMap<>(Map.of(
            StoreSettings.MAINTENANCE_INTERVAL.key(), "20",
            // Small, so that faults meet checkpoints.
            StoreSettings.LOG_BYTES.key(), "1000000",
            StoreSettings.RESERVED_BYTES.key(), "1"));
    public final Map<String, Duration> clockErrors = new ConcurrentHashMap<>();
    final AtomicInteger feedEntriesRead = new AtomicInteger();

    private final Path root;
    private volatile ClusterMap map;
    private final Map<String, Running> running = new ConcurrentHashMap<>();
    private final Map<List<String>, Report> reports = new ConcurrentHashMap<>();
    private volatile boolean relaying = true;
    private volatile Predicate<Request> unanswered = _ -> false;
    private volatile Interceptor interceptor = (_, _, _) -> AT_ONCE;

    public StoreCluster(Path root, int size) {
        this(root, size, 0);
    }

    /** @param spares further nodes, which hold nothing until groups are moved to them */
    public StoreCluster(Path root, int size, int spares) {
        this.root = root;
        holders = IntStream.range(0, size + spares)
                .mapToObj(node -> Character.toString('a' + node))
                .toList();
        List<List<String>> groups = IntStream.range(0, 4 * size)
                .mapToObj(group -> IntStream.range(group, group + Math.min(3, size))
                        .mapToObj(node -> holders.get(node % size))
                        .toList())
                .toList();
        map = new TestMap(holders, groups).map();
    }

    public ClusterMap map() {
        return map;
    }

    /** Makes the next version of the map, which a node learns when it starts or from {@link #tell}. */
    void changeGroups(BiFunction<Assignment, Long, Assignment> change) {
        long version = map.version() + 1;
        map = new ClusterMap(
                version,
                map.nodes(),
                Map.of(),
                Lists.transform(map.placementGroups(), group -> change.apply(group, version)),
                map.storeHasRun());
    }

    void tell(String node) {
        Optional.ofNullable(running.get(node)).ifPresent(up -> up.map().adopt(map));
    }

    public void tellAll() {
        running.keySet().forEach(this::tell);
    }

    /** In each group that has the one and lacks the other. */
    public void beginMove(String leaver, String newcomer) {
        changeGroups((group, version) -> group.has(leaver) && !group.has(newcomer)
                ? group.movingTo(
                        Lists.transform(group.members(), node -> node.equals(leaver) ? newcomer : node), version)
                : group);
    }

    /** Whether the root group would end every move now. */
    boolean areMovesComplete() {
        List<Assignment> groups = map.placementGroups();
        return IntStream.range(0, groups.size())
                .filter(group -> groups.get(group).isMoving())
                .allMatch(group -> groups.get(group).target().stream()
                        .allMatch(node -> service(node).completeGroups().getOrDefault(group, 0L)
                                == groups.get(group).epoch()));
    }

    public void endMoves() {
        eventually(() -> assertThat(areMovesComplete()).isTrue());
        changeGroups((group, version) -> group.isMoving() ? group.settledOn(group.target(), version) : group);
    }

    void callOffMoves() {
        changeGroups((group, version) -> group.isMoving() ? group.settledOn(group.members(), version) : group);
    }

    public StoreCluster startAll() {
        holders.forEach(this::start);
        start(CLIENT);
        holders.forEach(this::awaitCaughtUp);
        // As the root group does.
        map = new ClusterMap(map.version() + 1, map.nodes(), Map.of(), map.placementGroups(), true);
        return this;
    }

    public void start(String node) {
        start(node, settings);
    }

    /** The setting lasts until the node is next started. */
    public void restartWith(String node, Setting<?> setting, long value) {
        Map<String, String> changed = new HashMap<>(settings);
        changed.put(setting.key(), Long.toString(value));
        stop(node);
        start(node, changed);
    }

    private void start(String node, Map<String, String> given) {
        MeterRegistry meters = new SimpleMeterRegistry();
        InstantSource clock = () -> Instant.now().plus(clockErrors.getOrDefault(node, Duration.ZERO));
        Transport transport = new Intercepted(network.join(node));
        TestMap own = new TestMap(map);
        StoreService service = StoreService.start(directory(node), transport, own, new Settings(given), clock, meters);
        running.put(node, new Running(service, meters, own));
    }

    /** The process ends; the machine stays up. */
    public void stop(String node) {
        network.leave(node);
        Optional.ofNullable(running.remove(node))
                .ifPresent(stopped -> stopped.service().close());
    }

    public void restart(String node) {
        stop(node);
        start(node);
    }

    public void powerOff(String node) throws IOException {
        stop(node);
        Files.deleteIfExists(DiskMark.fileFor(directory(node)));
    }

    /** Of a stopped node's disk. */
    public void changeState(String node, Consumer<DiskState.Builder> change) throws IOException {
        Settings given = new Settings(settings);
        Coordinator coordinator = Coordinator.create(
                network.join(node), Placement.following(new TestMap(map)), given, InstantSource.system());
        try (StoreDisk disk = StoreDisk.open(directory(node), true, coordinator, given, Syncer.REAL)) {
            disk.writer().commit(batch -> change.accept(batch.state()));
        }
        network.leave(node);
    }

    /** Copies a stopped node's directory. */
    public Path backUp(String node) throws IOException {
        Path backup = root.resolve(node + "-" + UUID.randomUUID());
        try (Stream<Path> files = Files.walk(directory(node))) {
            for (Path file : files.toList()) {
                Files.copy(file, backup.resolve(directory(node).relativize(file)));
            }
        }
        return backup;
    }

    public void wipe(String node) throws IOException {
        if (Files.exists(directory(node))) {
            MoreFiles.deleteRecursively(directory(node));
        }
        Files.deleteIfExists(root.resolve(node + ".created"));
    }

    public void restore(String node, Path backup) throws IOException {
        wipe(node);
        Files.move(backup, directory(node));
    }

    public Path directory(String node) {
        return root.resolve(node);
    }

    /** A node's packs and large files. */
    public List<Path> dataFiles(String node) throws IOException {
        try (Stream<Path> files = Stream.concat(
                Files.walk(directory(node).resolve("packs")),
                Files.walk(directory(node).resolve("files")))) {
            return files.filter(Files::isRegularFile).toList();
        }
    }

    void flipByte(String node, long position) throws IOException {
        try (RandomAccessFile file =
                new RandomAccessFile(dataFiles(node).getFirst().toFile(), "rw")) {
            file.seek(position);
            int old = file.read();
            file.seek(position);
            file.write(~old);
        }
    }

    long dataBytes(String node) throws IOException {
        return dataFiles(node).stream()
                .mapToLong(file -> file.toFile().length())
                .sum();
    }

    public ObjectStore via(String node) {
        return service(node).objects();
    }

    public StoreService service(String node) {
        return runningNode(node).service();
    }

    /** The sum over a meter's tags. */
    public double metric(String node, String name) {
        MeterRegistry meters = runningNode(node).meters();
        // A node that holds nothing has no partner to be behind.
        Collection<Meter> found = name.startsWith("store.repair.backlog")
                ? meters.find(name).meters()
                : meters.get(name).meters();
        return found.stream()
                .mapToDouble(meter -> meter.measure().iterator().next().getValue())
                .sum();
    }

    /** How many of a node's votes the partner has yet to confirm. */
    double backlog(String node, String partner) {
        return runningNode(node)
                .meters()
                .get("store.repair.backlog")
                .tag("partner", partner)
                .gauge()
                .value();
    }

    public void intercept(Interceptor next) {
        interceptor = next;
    }

    /** Fails the requests that {@code refused} picks, by their receiver, as if their connection had broken. */
    void refuse(BiPredicate<String, Request> refused) {
        intercept((_, to, request) -> refused.test(to, request)
                ? CompletableFuture.failedFuture(Failure.UNKNOWN.because("lost by the test"))
                : AT_ONCE);
    }

    void refuseFeedsTo(String reader) {
        intercept((from, _, request) -> from.equals(reader) && request.hasFeed()
                ? CompletableFuture.failedFuture(Failure.UNKNOWN.because("lost by the test"))
                : AT_ONCE);
    }

    Report lastReport(String of, String to) {
        return reports.getOrDefault(List.of(of, to), Report.getDefaultInstance());
    }

    /** These requests are served, but their callers hear only that the connection broke. */
    void loseAnswers(Predicate<Request> lost) {
        unanswered = lost;
    }

    /** From now on every put takes two rounds, as one does whose offer is declined. */
    void declineOffers() {
        relaying = false;
    }

    public void heal() {
        intercept((_, _, _) -> AT_ONCE);
        network.heal();
    }

    public void awaitCaughtUp(String node) {
        eventually(() -> assertThat(service(node).isCaughtUp()).isTrue());
    }

    /** Restarts the holders so that none records a silent node as out, as if the next fault came too soon for that. */
    void keepNobodyOut() {
        settings.put(StoreSettings.ABSENCE.key(), "3600000");
        holders.forEach(this::restart);
        holders.forEach(this::awaitCaughtUp);
    }

    /** Waits until each of these has recorded that a node is out, and has exchanged its feed. */
    void awaitPact(String... survivors) {
        for (String node : survivors) {
            eventually(() -> assertThat(metric(node, "store.pacts.settled")).isPositive());
        }
    }

    public void awaitStoppage(String node, Stoppage.Cause cause, List<String> nodes, List<String> unproven) {
        eventually(() ->
                assertThat(service(node).stoppages()).containsExactly(new Stoppage("store", cause, nodes, unproven)));
    }

    /** Waits until every node has every vote and every copy, and no tombstone is left. */
    public void awaitRepaired() {
        eventually(() -> {
            for (String name :
                    List.of("store.recovering", "store.repair.backlog", "store.copies.wanted", "store.tombstones")) {
                for (String node : holders) {
                    assertThat(metric(node, name)).as("%s of %s", name, node).isZero();
                }
            }
        });
    }

    public StoredObject put(String node, String key, byte[] bytes) {
        return via(node).put(key, new ByteArrayInputStream(bytes));
    }

    public byte[] read(String node, StoredObject object) throws IOException {
        try (InputStream content = via(node).read(object, 0, object.size())) {
            return content.readAllBytes();
        }
    }

    public static byte[] bytes(long seed, int size) {
        byte[] bytes = new byte[size];
        new Random(seed).nextBytes(bytes);
        return bytes;
    }

    public static void eventually(ThrowingRunnable assertion) {
        await().pollInterval(Duration.ofMillis(10))
                .atMost(Duration.ofSeconds(60))
                .ignoreExceptionsInstanceOf(UncheckedIOException.class)
                .untilAsserted(assertion);
    }

    public static void assertFails(Failure expected, String reason, ThrowingCallable call) {
        assertThatThrownBy(call)
                .hasMessageContaining(reason)
                .isInstanceOfSatisfying(
                        RequestException.class,
                        refusal -> assertThat(refusal.failure()).isEqualTo(expected));
    }

    @Override
    public void close() throws IOException {
        stop(CLIENT);
        for (String node : holders) {
            powerOff(node);
        }
    }

    private Running runningNode(String node) {
        return Optional.ofNullable(running.get(node)).orElseThrow(() -> Failure.UNAVAILABLE.because(node + " is down"));
    }

    private final class Intercepted implements Transport {
        private final Transport real;

        Intercepted(Transport real) {
            this.real = real;
        }

        @Override
        public Level level() {
            return real.level();
        }

        @Override
        public CompletableFuture<ByteString> call(String node, Service service, ByteString request, Duration timeout) {
            Request parsed = Formats.parse(Request.parser(), request);
            if (!relaying && (parsed.hasOffer() || parsed.getAccept().getRelayed())) {
                return CompletableFuture.failedFuture(Failure.UNAVAILABLE.because("declined by the test"));
            }
            return interceptor
                    .release(self(), node, parsed)
                    .thenCompose(_ -> real.call(node, service, request, timeout))
                    .thenApply(answer -> {
                        if (unanswered.test(parsed)) {
                            throw Failure.UNKNOWN.because("lost by the test");
                        }
                        if (parsed.hasFeed()) {
                            feedEntriesRead.addAndGet(
                                    Formats.parse(Response.parser(), answer).getEntriesCount());
                        }
                        if (parsed.hasRollCall()) {
                            reports.put(
                                    List.of(node, self()),
                                    Formats.parse(Response.parser(), answer).getReport());
                        }
                        return answer;
                    });
        }

        @Override
        public String self() {
            return real.self();
        }

        @Override
        public void onMessage(Service service, BiConsumer<String, ByteString> handler) {
            real.onMessage(service, handler);
        }

        @Override
        public void onCall(Service service, CallHandler handler) {
            real.onCall(service, handler);
        }

        @Override
        public void send(String node, Service service, ByteString message) {
            real.send(node, service, message);
        }

        @Override
        public boolean isConnected(String node) {
            return real.isConnected(node);
        }
    }
}
