package io.tallyhouse.gateway;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tallyhouse.admission.Admission;
import io.tallyhouse.admission.AdmissionTimers;
import io.tallyhouse.catalog.client.Home;
import io.tallyhouse.catalog.client.TableShards;
import io.tallyhouse.catalog.client.queries.QueryLedgers;
import io.tallyhouse.catalog.client.tenants.KeyringMemory;
import io.tallyhouse.catalog.client.tenants.TenantPermits;
import io.tallyhouse.catalog.machine.ShardMachine;
import io.tallyhouse.catalog.machine.dispatch.TableMachine;
import io.tallyhouse.catalog.machine.home.HomeMachine;
import io.tallyhouse.catalog.protocol.home.Keyring;
import io.tallyhouse.gateway.auth.Guard;
import io.tallyhouse.gateway.auth.OperatorTokens;
import io.tallyhouse.gateway.auth.Tokens;
import io.tallyhouse.gateway.http.Route;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.routes.Paging;
import io.tallyhouse.gateway.routes.QueryRoutes;
import io.tallyhouse.http.HttpPort;
import io.tallyhouse.http.HttpServer;
import io.tallyhouse.model.ClusterSecret;
import io.tallyhouse.model.access.CredentialIssuer;
import io.tallyhouse.model.store.MemoryObjectStore;
import io.tallyhouse.model.store.StorageCredentials;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.replication.MemoryGroups;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.runtime.scheduler.Scheduler;
import io.tallyhouse.transport.ClientSockets;
import io.tallyhouse.transport.Tls;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A real gateway on a loopback port, over real shards whose rows and store are in memory. */
public final class TestGateway implements AutoCloseable {
    public static final String ADMIN_TOKEN = "the operator's token";
    public static final ClusterSecret SECRET = new ClusterSecret("a cluster secret that is long enough");
    public static final int SHARDS = 3;
    private static final int CORES = 4;

    /** Stands between the gateway and the shards. */
    public interface Network {
        CompletableFuture<ByteString> carry(ByteString request, Supplier<CompletableFuture<ByteString>> delivery);
    }

    private volatile Network network = (_, delivery) -> delivery.get();
    private volatile Network commands = network;
    private final MemoryGroups groups = new MemoryGroups();
    private final MemoryObjectStore store = new MemoryObjectStore(groups.clock());
    /** The largest record that a request has kept while it waited for a query. */
    final AtomicInteger mostAwaitedBytes = new AtomicInteger();

    private final AtomicLong advancedMs = new AtomicLong();
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final MeterRegistry metrics = new SimpleMeterRegistry();
    private final TableShards tables;
    private final Backend backend;
    private final HttpServer server;
    private final Gateway gateway;
    private final HttpPort port;
    private final AdmissionTimers pulse;

    /** Serves only the gateway's own routes. */
    public TestGateway(Map<String, String> settings) {
        this(settings, (_, _) -> List.of());
    }

    public TestGateway(Map<String, String> given, BiFunction<Backend, MemoryObjectStore, List<RouteSet>> more) {
        this(given, ClientSockets.ofThisProcess(), more);
    }

    public TestGateway(
            Map<String, String> given,
            ClientSockets sockets,
            BiFunction<Backend, MemoryObjectStore, List<RouteSet>> more) {
        server = new HttpServer(Tls.NONE, sockets);
        Settings settings = new Settings(given);
        IntStream.rangeClosed(1, SHARDS)
                .forEach(shard -> groups.host(shard, new ShardMachine(new TableMachine(), new HomeMachine())));
        LongSupplier nanoTime = () -> System.nanoTime() + advancedMs.get() * 1_000_000;
        Admission admission = new Admission(settings, new Scheduler(CORES, nanoTime), nanoTime, metrics);
        pulse = new AdmissionTimers(admission);
        tables = new TableShards(overNetwork(), () -> SHARDS, store, settings);
        Home home = Home.start(
                overNetwork(), tables.lifecycle(), () -> SHARDS, new AdmittedLimits(admission, _ -> {}), settings);
        OneNodeCluster cluster = new OneNodeCluster();
        CredentialIssuer issuer = (_, table, access, expiresAt, _) ->
                new StorageCredentials(table.toString(), "secret", access.name(), expiresAt);
        backend = new Backend(
                tables.catalog(),
                home,
                new StorageAccess(issuer, cluster, MemoryGroups.NODE, _ -> true, Optional.empty()),
                () -> Instant.now().plusMillis(advancedMs.get()),
                admission);
        TenantPermits permits =
                new TenantPermits(home.tenants(), new NoMemory(), settings, backend.clock(), System::nanoTime);
        Guard guard = new Guard(
                new Tokens(SECRET, settings.get(GatewaySettings.TOKEN_LIFETIME), permits, backend.clock()),
                new OperatorTokens(List.of(ADMIN_TOKEN)));
        gateway = Gateway.create(
                backend,
                new NodeView(cluster, groups, () -> true, () -> false, List::of, cluster::status, () -> "up 1\n"),
                new Gateway.Security(SECRET, guard, permits, Tls.NONE),
                Stream.concat(
                                Stream.of(new QueryRoutes(
                                        backend,
                                        new NoWorkers(new QueryLedgers(groups, () -> SHARDS), mostAwaitedBytes),
                                        new Paging(SECRET))),
                                more.apply(backend, store).stream())
                        .toList(),
                settings,
                metrics);
        port = gateway.listen(server, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    }

    private static final class NoMemory implements KeyringMemory {
        @Override
        public Keyring recall(int tenant) {
            return Keyring.getDefaultInstance();
        }

        @Override
        public Set<Integer> tenants() {
            return Set.of();
        }

        @Override
        public void keep(int tenant, Keyring keyring) {}
    }

    private Groups overNetwork() {
        return new Groups() {
            @Override
            public Level level() {
                return groups.level();
            }

            @Override
            public CompletableFuture<ByteString> propose(int group, ByteString command) {
                return commands.carry(command, () -> groups.propose(group, command));
            }

            @Override
            public CompletableFuture<ByteString> query(int group, ByteString query) {
                return network.carry(query, () -> groups.query(group, query));
            }

            @Override
            public Optional<String> leader(int group) {
                return groups.leader(group);
            }

            @Override
            public Set<Integer> ledHere() {
                return groups.ledHere();
            }
        };
    }

    public void use(Network faulty) {
        network = faulty;
        commands = faulty;
    }

    void useForCommands(Network faulty) {
        commands = faulty;
    }

    public URI url() {
        return URI.create("http://127.0.0.1:" + port.address().getPort());
    }

    public ApiCaller anonymous() {
        return new ApiCaller(http, url(), Map.of());
    }

    public ApiCaller operator() {
        return anonymous().bearing(ADMIN_TOKEN);
    }

    /** Creates a tenant with a namespace {@code ns}, and signs in. */
    public TestTenant tenant(String name) {
        return new TestTenant(
                this,
                operator()
                        .post("/admin/v1/tenants", "{'name':'%s'}".formatted(name))
                        .ok());
    }

    /** Moves every clock, then does the shards' upkeep that is due. */
    void setLevel(Level level) {
        groups.setLevel(level);
    }

    public void advance(Duration duration) {
        groups.advance(duration);
        advancedMs.addAndGet(duration.toMillis());
        for (int shard = 1; shard <= SHARDS; shard++) {
            while (tables.tidy(shard)) {
                groups.advance(Duration.ofMillis(1));
            }
        }
    }

    public Backend backend() {
        return backend;
    }

    public MemoryObjectStore store() {
        return store;
    }

    public MemoryGroups groups() {
        return groups;
    }

    public MeterRegistry metrics() {
        return metrics;
    }

    public List<Route> routes() {
        return gateway.routes();
    }

    @Override
    public void close() {
        http.shutdownNow();
        server.close();
        gateway.close();
        pulse.close();
        backend.home().close();
    }
}
