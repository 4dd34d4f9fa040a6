package io.tallyhouse.torture.client;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.client.http.Timeouts;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.torture.history.History;
import java.io.IOException;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.iceberg.catalog.TableIdentifier;

/** The load: for each tenant, a busy table, one that Iceberg's client shares, and tables that come and go. */
public final class Clients implements AutoCloseable {
    public static final Duration ORPHAN_GRACE = Duration.ofSeconds(45);
    public static final Duration HOLD = Duration.ofSeconds(60);

    static final Timeouts TIMEOUTS = new Timeouts(Duration.ofMillis(500), Duration.ofSeconds(6));
    private static final String BUSY = "busy";
    private static final String SHARED = "shared";
    private static final String EVENTS = "events";
    private static final String INSERTS = "inserts";
    private static final String ONE_ROW = "one_row";
    private static final String TWINS = "twins";
    private static final String REPLACED = "replaced";
    private static final String POSTED = "posted";
    static final Set<String> WRITTEN_BY_SQL = Set.of(INSERTS, ONE_ROW);
    private static final Map<OptionalLoad, String> OWN_TABLES = Map.of(
            OptionalLoad.INGEST,
            EVENTS,
            OptionalLoad.SQL,
            INSERTS,
            OptionalLoad.TWINS,
            TWINS,
            OptionalLoad.REPLACEMENTS,
            REPLACED,
            OptionalLoad.FILES,
            POSTED,
            OptionalLoad.TRANSACTIONS,
            ONE_ROW);
    private static final List<String> TENANTS = List.of("acme", "globex", "initech");

    private record Customer(Caller caller, Map<String, TorturedTable> tables) {
        TorturedTable table(String name) {
            return Objects.requireNonNull(tables.get(name));
        }
    }

    private final HttpClient http = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final List<Customer> customers = new ArrayList<>();
    private final List<TenantCredentials> tenants = new ArrayList<>();
    private final List<IcebergEngine> engines = new ArrayList<>();
    private final List<Address> nodes;
    private final History history;
    private final Set<OptionalLoad> loads;
    private final Tallyhouse house;
    /** No load runs until every client has signed in, which on a slow machine could otherwise time out. */
    private final CountDownLatch ready = new CountDownLatch(1);

    private volatile boolean running = true;

    public Clients(List<Address> nodes, History history, Set<OptionalLoad> loads) {
        this.nodes = nodes;
        this.history = history;
        this.loads = loads;
        this.house = Tallyhouse.connect(nodes.stream().map(Address::url).toList(), TIMEOUTS);
    }

    /** The cluster must be well until this returns. */
    public void prepare(String adminToken, String tenantSuffix, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        try (Tallyhouse patient =
                Tallyhouse.connect(nodes.stream().map(Address::url).toList())) {
            for (String name : TENANTS) {
                TenantCredentials credentials = patient.admin(adminToken).createTenant(name + tenantSuffix);
                tenants.add(credentials);
                Tenant owner = patient.tenant(credentials);
                owner.createNamespace(TorturedTable.NAMESPACE);
                Tenant tenant = house.tenant(credentials);
                Caller caller = new Caller(http, nodes, history, tenant, random.split());
                Map<String, TorturedTable> tables = new LinkedHashMap<>();
                tableNames().forEach(table -> tables.put(table, create(owner, tenant, table)));
                customers.add(new Customer(caller, tables));
            }
        }
        for (int index = 0; index < customers.size(); index++) {
            Customer customer = customers.get(index);
            Customer neighbour = customers.get((index + 1) % customers.size());
            startBusy(customer.caller(), customer.table(BUSY));
            startShared(customer.caller(), customer.table(SHARED));
            repeat(customer.caller(), 500, caller -> new Lifecycle(caller)::live);
            customer.caller()
                    .oneForEachNode()
                    .forEach(loyal -> repeat(loyal, 150, caller -> new Lifecycle(caller)::lookUp));
            repeat(
                    customer.caller(),
                    1_000,
                    caller -> new Trespasser(
                            caller, customer.table(BUSY), neighbour.caller().fork(), neighbour.table(BUSY))::run);
        }
        loads.forEach(load -> customers.forEach(customer -> startMore(load, customer)));
    }

    /** The UUIDs of the tables that clients of every node commit to without a rest. */
    public Set<String> busyTables() {
        return customers.stream().map(customer -> customer.table(BUSY).id()).collect(Collectors.toSet());
    }

    public void alsoBackUp(BackupDrill drill, String adminToken) {
        tenants.forEach(tenant -> tableNames().forEach(table -> drill.expect(tenant, table)));
        repeat(customers.getFirst().caller(), 1_000, _ -> () -> drill.backUpIfDue(house.admin(adminToken)));
    }

    public void start() {
        ready.countDown();
    }

    /** Lets each client finish its job, and frees the memory that knew their files. */
    public void retire() {
        running = false;
        threads.close();
        readSkippedIds();
        customers.forEach(customer ->
                customer.tables().values().forEach(table -> table.contents().clear()));
    }

    /** Lets each client finish its job, and then reads every file of every table through every node. */
    public void finish() {
        running = false;
        threads.close();
        readSkippedIds();
        var _ = Patient.together(customers.getFirst().caller(), customers.size(), (_, number) -> {
            Customer customer = customers.get(number);
            customer.tables().forEach((name, table) -> readEverything(customer.caller(), name, table));
            return number;
        });
    }

    private void readSkippedIds() {
        customers.forEach(customer ->
                customer.tables().values().forEach(table -> new Watcher(customer.caller(), table).readSkippedIds()));
    }

    private static void readEverything(Caller parent, String name, TorturedTable table) {
        for (Caller caller : parent.oneForEachNode()) {
            if (WRITTEN_BY_SQL.contains(name)) {
                new Analyst(caller, table).select();
            } else {
                new Watcher(caller, table).readEverything();
            }
        }
    }

    @Override
    public void close() throws IOException {
        running = false;
        ready.countDown();
        house.close();
        http.shutdownNow();
        for (IcebergEngine engine : engines) {
            engine.close();
        }
    }

    private List<String> tableNames() {
        List<String> names = new ArrayList<>(List.of(BUSY, SHARED));
        loads.stream().sorted().map(OWN_TABLES::get).filter(Objects::nonNull).forEach(names::add);
        return names;
    }

    private static TorturedTable create(Tenant owner, Tenant tenant, String name) {
        TableIdentifier table = TableIdentifier.of(TorturedTable.NAMESPACE, name);
        owner.createTable(
                table,
                TorturedTable.SCHEMA,
                TorturedTable.SPEC,
                Set.of(REPLACED, POSTED).contains(name) ? TorturedTable.UNCOMPACTED : TorturedTable.PROPERTIES);
        return TorturedTable.named(tenant, name);
    }

    private void startBusy(Caller parent, TorturedTable table) {
        // These keep asking a node that is cut off, and keep the others committing meanwhile.
        for (Caller loyal : parent.oneForEachNode()) {
            repeat(loyal, 100, caller -> new TortureWriter(caller, table)::append);
            repeat(loyal, 100, caller -> new Watcher(caller, table)::readHead);
        }
        repeat(parent, 100, caller -> new TortureWriter(caller, table)::append);
        for (int twice = 0; twice < 2; twice++) {
            repeat(parent, 400, caller -> new TortureWriter(caller, table)::rewrite);

            repeat(parent, 200, caller -> new ObjectRace(caller, table)::run);
        }
        repeat(parent, 100, caller -> new TortureWriter(caller, table)::appendByJavaClient);
        repeat(parent, 200, caller -> new TortureWriter(caller, table)::appendOnBase);
        repeat(parent, 10_000, caller -> new TortureWriter(caller, table)::appendStaged);
        repeat(parent, 100, caller -> new Watcher(caller, table)::probeExpiry);
        repeat(parent, 200, caller -> () -> new Watcher(caller, table).readPinned(500));
        repeat(parent, 200, caller -> () -> new Watcher(caller, table).readPinned(15_000));
        repeat(parent, 15_000, caller -> new Watcher(caller, table)::tagAndRestore);
    }

    /** Iceberg's commits are strict, and would hardly ever land on a busy table. */
    private void startShared(Caller parent, TorturedTable table) {
        repeatAndList(parent, table, 2_000, caller -> new TortureWriter(caller, table)::append);
        repeatAndList(parent, table, 3_000, caller -> new TortureWriter(caller, table)::rewrite);
        repeat(parent, 500, caller -> () -> new Watcher(caller, table).readPinned(3_000));
        repeatAndList(parent, table, 8_000, caller -> new Watcher(caller, table)::tagAndRestore);
        for (Address node : nodes) {
            repeat(parent, 1_000, caller -> {
                IcebergEngine engine = engine(caller, table, node);
                List<Runnable> jobs = List.of(engine::scan, engine::append, engine::append, engine::append);
                return () -> jobs.get(caller.random().nextInt(jobs.size())).run();
            });
        }
    }

    private void startMore(OptionalLoad load, Customer customer) {
        Caller parent = customer.caller();
        TorturedTable busy = customer.table(BUSY);
        switch (load) {
            case INGEST -> startPosts(parent, busy, customer.table(EVENTS));
            case SQL -> {
                repeat(parent, 6_000, caller -> new Analyst(caller, busy)::select);
                repeat(parent, 4_000, caller -> new Analyst(caller, customer.table(INSERTS))::select);
                repeat(parent, 2_000, caller -> new Analyst(caller, customer.table(INSERTS))::insert);
            }
            case REVOCATION -> repeat(parent, 6_000, caller -> new Revoker(caller, house, busy)::run);
            case TWINS -> repeat(parent, 500, caller -> new Twin(caller, customer.table(TWINS))::run);
            case SUCCESSIONS -> repeat(parent, 1_000, caller -> new Succession(caller, false)::reign);
            case STRICT_SUCCESSIONS -> repeat(parent, 1_000, caller -> new Succession(caller, true)::reign);
            case TRANSACTIONS -> startTransactions(parent, customer.table(ONE_ROW));
            case GRANTS ->
                repeat(parent, 4_000, caller -> new Grantee(caller, house, busy, customer.table(SHARED))::run);
            case REPLACEMENTS -> startReplacements(parent, customer.table(REPLACED));
            case FILES -> startFiles(parent, customer);
        }
    }

    /** Compaction soon replaces the files that are posted to the other tables, so their packs hardly last. */
    private void startFiles(Caller parent, Customer customer) {
        TorturedTable shared = customer.table(SHARED);
        TorturedTable posted = customer.table(POSTED);
        repeat(parent, 400, caller -> new FilePoster(caller, customer.table(BUSY))::post);
        repeatAndList(parent, shared, 8_000, caller -> new FilePoster(caller, shared)::post);
        for (Caller loyal : parent.oneForEachNode()) {
            repeat(loyal, 600, caller -> new FilePoster(caller, posted)::post);
        }
        repeat(parent, 300, caller -> new FilePoster(caller, posted)::post);
        repeat(parent, 1_000, caller -> new FilePoster(caller, posted)::thin);
        repeat(parent, 500, caller -> () -> new Watcher(caller, posted).readPinned(1_000));
        repeat(parent, 10_000, caller -> () -> new Watcher(caller, posted).readPinned(15_000));
        repeat(parent, 20_000, caller -> new Watcher(caller, posted)::tagAndRestore);
        if (loads.contains(OptionalLoad.SQL)) {
            repeat(parent, 12_000, caller -> new Analyst(caller, posted)::select);
        }
    }

    private void startTransactions(Caller parent, TorturedTable table) {
        Commit first = Commit.append(List.of(Patient.get(table::uploadRow)));
        Patient.get(() -> table.handle().commit(first));
        repeat(parent, 2_000, caller -> new Analyst(caller, table)::select);
        for (int twice = 0; twice < 2; twice++) {
            repeat(parent, 2_000, caller -> new Analyst(caller, table)::replaceTheRow);
        }
    }

    private void startReplacements(Caller parent, TorturedTable table) {
        repeatAndList(parent, table, 3_000, caller -> new TortureWriter(caller, table)::append);
        repeat(parent, 1_000, caller -> () -> new Watcher(caller, table).readPinned(1_000));
        for (Address node : nodes) {
            repeat(parent, 6_000, caller -> engine(caller, table, node)::replace);
        }
    }

    private IcebergEngine engine(Caller caller, TorturedTable table, Address node) {
        IcebergEngine engine = new IcebergEngine(caller, table, node);
        engines.add(engine);
        return engine;
    }

    private void startPosts(Caller parent, TorturedTable busy, TorturedTable events) {
        repeat(parent, 300, caller -> new Poster(caller, busy)::post);
        for (Caller loyal : parent.oneForEachNode()) {
            repeat(loyal, 100, caller -> new Poster(caller, events)::post);
            repeat(loyal, 2_000, caller -> new Poster(caller, events)::postNewField);
        }
        repeat(parent, 100, caller -> new Poster(caller, events)::post);
        repeat(parent, 200, caller -> new Watcher(caller, events)::readHead);
        repeat(parent, 500, caller -> () -> new Watcher(caller, events).readPinned(3_000));
    }

    /** For the other writers of a table that engines write. See {@link SnapshotLog}. */
    private void repeatAndList(
            Caller parent, TorturedTable table, int restAtMostMs, Function<Caller, Runnable> client) {
        repeat(parent, restAtMostMs, caller -> {
            Runnable job = client.apply(caller);
            return () -> {
                job.run();
                table.snapshots().update(caller, table);
            };
        });
    }

    /** A client that meets what it cannot account for stops there, and the run fails. */
    private void repeat(Caller parent, int restAtMostMs, Function<Caller, Runnable> client) {
        Caller caller = parent.fork();
        Runnable job = client.apply(caller);
        threads.execute(() -> {
            Uninterruptibles.awaitUninterruptibly(ready);
            try {
                for (; running; caller.rest(restAtMostMs)) {
                    runUnlessUnavailable(job);
                }
            } catch (RuntimeException broken) {
                history.unexpected("a client stopped: " + Throwables.getStackTraceAsString(broken));
            }
        });
    }

    private static void runUnlessUnavailable(Runnable job) {
        try {
            job.run();
        } catch (RequestException failed) {
            if (!Patient.isOutage(failed)) {
                throw failed;
            }
        }
    }
}
