package io.tallyhouse.server;

import com.google.common.collect.Maps;
import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.tallyhouse.admission.Admission;
import io.tallyhouse.admission.AdmissionTimers;
import io.tallyhouse.admission.Limit;
import io.tallyhouse.backup.node.BackupService;
import io.tallyhouse.catalog.client.Home;
import io.tallyhouse.catalog.client.Housekeeper;
import io.tallyhouse.catalog.client.ShardGauges;
import io.tallyhouse.catalog.client.TableShards;
import io.tallyhouse.catalog.client.metering.SqlMeter;
import io.tallyhouse.catalog.client.queries.QueryLedgers;
import io.tallyhouse.catalog.client.shard.TableSettings;
import io.tallyhouse.catalog.machine.ShardMachine;
import io.tallyhouse.catalog.machine.dispatch.TableMachine;
import io.tallyhouse.catalog.machine.home.HomeMachine;
import io.tallyhouse.catalog.protocol.HomeSettings;
import io.tallyhouse.data.columns.Numbering;
import io.tallyhouse.gateway.AdmittedLimits;
import io.tallyhouse.gateway.Backend;
import io.tallyhouse.gateway.Gateway;
import io.tallyhouse.gateway.GatewaySettings;
import io.tallyhouse.gateway.NodeView;
import io.tallyhouse.gateway.StorageAccess;
import io.tallyhouse.gateway.admin.AuditRoutes;
import io.tallyhouse.gateway.admin.BackupRoutes;
import io.tallyhouse.gateway.admin.DigestRoutes;
import io.tallyhouse.gateway.admin.MembershipRoutes;
import io.tallyhouse.gateway.admin.RebuildRoutes;
import io.tallyhouse.gateway.admin.UpgradeRoutes;
import io.tallyhouse.gateway.iceberg.ChosenRenderer;
import io.tallyhouse.gateway.iceberg.IcebergRoutes;
import io.tallyhouse.gateway.iceberg.VisitRelay;
import io.tallyhouse.gateway.routes.Paging;
import io.tallyhouse.gateway.routes.QueryRoutes;
import io.tallyhouse.gateway.routes.UndropRoutes;
import io.tallyhouse.gateway.writes.EventRoutes;
import io.tallyhouse.gateway.writes.FileRoutes;
import io.tallyhouse.http.HttpServer;
import io.tallyhouse.iceberg.IcebergService;
import io.tallyhouse.ingest.FileDecoders;
import io.tallyhouse.ingest.FileIngest;
import io.tallyhouse.ingest.Ingest;
import io.tallyhouse.maintenance.WorkerClocks;
import io.tallyhouse.maintenance.audit.Audit;
import io.tallyhouse.maintenance.worker.Maintenance;
import io.tallyhouse.membership.Cluster;
import io.tallyhouse.membership.ClusterNode;
import io.tallyhouse.membership.ClusterService;
import io.tallyhouse.membership.DurableFiles;
import io.tallyhouse.membership.Role;
import io.tallyhouse.membership.Roster;
import io.tallyhouse.model.ClusterSecret;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.UploadReceipts;
import io.tallyhouse.query.service.LocalQueryService;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.replication.ReplicationService;
import io.tallyhouse.runtime.PortRange;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.runtime.scheduler.Scheduler;
import io.tallyhouse.s3.S3Server;
import io.tallyhouse.s3.auth.SignedCredentials;
import io.tallyhouse.server.config.Members;
import io.tallyhouse.server.config.NodeConfig;
import io.tallyhouse.store.StoreService;
import io.tallyhouse.store.disk.Surroundings;
import io.tallyhouse.transport.AddressBook;
import io.tallyhouse.transport.ClientSockets;
import io.tallyhouse.transport.ClockSync;
import io.tallyhouse.transport.ClusterClock;
import io.tallyhouse.transport.NettyTransport;
import io.tallyhouse.transport.Tls;
import io.tallyhouse.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Wires one node's modules together. They stop in the reverse of the order in which they started. */
public final class Node implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);

    private final NodeConfig config;
    private final Settings settings;
    private final ClusterClock clock = new ClusterClock(InstantSource.system(), System::nanoTime);
    private final Scheduler scheduler = new Scheduler();
    private final ClientSockets sockets = ClientSockets.ofThisProcess();
    private final FileDecoders decoders = new FileDecoders();
    private final Closer started = Closer.create();
    private final PrometheusMeterRegistry metrics = ProcessMetrics.newRegistry();

    private final CountDownLatch removed = new CountDownLatch(1);
    private CompletableFuture<Void> rehearsed = new CompletableFuture<>();
    private volatile boolean listens;
    private volatile boolean stopping;

    public Node(NodeConfig config) {
        this.config = config;
        this.settings = config.settings();
        KernelMetrics.register(metrics, config.self().url().getHost());
    }

    /**
     * Returns only if an operator has removed this node from the cluster.
     *
     * @param vouched an operator has promised that the data directory is no old copy
     */
    public void run(boolean vouched) throws IOException, InterruptedException {
        NettyTransport transport = start(vouched);
        while (!removed.await(1, TimeUnit.SECONDS)) {
            requireOwnCluster(transport);
        }
        recordRemoval();
    }

    private NettyTransport start(boolean vouched) throws IOException, InterruptedException {
        String id = config.self().id();
        DataDirectory directory = own(DataDirectory.open(config.directory(), id));
        boolean hasRun = Files.exists(directory.mapFile());
        Ballast.adjust(config.directory(), config.directory().toFile().getUsableSpace());
        // They are opened last, perhaps after a long wait for the other nodes.
        PortRange.checkFree(config.httpListenAddress());
        PortRange.checkFree(config.s3ListenAddress());

        rehearsed = own(decoders).rehearse(scheduler);
        NodeSecurity secrets = own(new NodeSecurity(config));
        Gauge.builder("tls.certificate.left.seconds", secrets::certificateSecondsLeft)
                .register(metrics);
        NettyTransport transport =
                own(new NettyTransport(id, config.peerListenAddress(), config.secret(), secrets.tls()));

        transport.requireOfPeers(directory.level());
        directory.cluster().ifPresent(transport::setCluster);
        directory.becomeLatest(config.secret());
        Roster atStart = Roster.read(directory.mapFile());
        transport.setPeers(addressBook(atStart, new Roster(List.of(), atStart.removed(), Set.of())));
        own(new ClockSync(clock, transport, transport::peers));
        ReplicationService replication = own(ReplicationService.start(
                directory.replicas(), transport, settings, metrics, scheduler, clock.machineUnlessWrong()));
        ClusterService cluster = own(ClusterService.start(
                new NodeHome(directory, transport, vouched || replication.diskWasProvenCurrent()),
                config.members(),
                transport,
                replication.groups(),
                replication.replicas(),
                _ -> new ShardMachine(new TableMachine(), new HomeMachine()),
                settings));
        cluster.watch(_ -> {
            if (cluster.wasRemoved(id)) {
                removed.countDown();
            } else {
                transport.setPeers(addressBook(atStart, cluster.roster()));
            }
        });
        if (cluster.wasRemoved(id)) {
            return transport;
        }
        requireOwnCluster(transport);
        Surroundings.note(directory.store(), config.secret(), config.self().peerAddress());
        StoreService store = own(StoreService.start(directory.store(), transport, cluster, settings, clock, metrics));
        registerGauges(cluster, transport);
        NodeProbes probes =
                own(new NodeProbes(transport, directory, store, config.self().roles(), metrics));
        serve(cluster, replication, store, transport, secrets, probes, hasRun && !replication.diskWasProvenCurrent());
        if (settings.get(GatewaySettings.BALANCED_S3_URL).isPresent()) {
            started.register(this::giveNotice);
        }
        if (vouched) {
            cluster.vouch();
        }

        LOG.info(
                "Node {} serves the catalog at {} and the store at {}",
                id,
                config.self().url(),
                config.self().s3Url());
        return transport;
    }

    private void registerGauges(ClusterService cluster, NettyTransport transport) {
        Gauge.builder("transport.links.cut", transport::cutLinks).register(metrics);
        Gauge.builder("disk.free.bytes", () -> config.directory().toFile().getUsableSpace())
                .register(metrics);
        Gauge.builder("disk.size.bytes", () -> config.directory().toFile().getTotalSpace())
                .register(metrics);
        Gauge.builder("cluster.map.unsaved", () -> cluster.cannotSaveMap() ? 1 : 0)
                .register(metrics);
        Gauge.builder("cluster.node.slow", () -> isSlow(cluster) ? 1 : 0).register(metrics);
        Gauge.builder("tallyhouse.parts.stopped", () -> cluster.ownStoppages().size())
                .register(metrics);
    }

    /** Its peers do not hear a node that has another cluster's directory, but its clients would. */
    private void requireOwnCluster(NettyTransport transport) throws IOException {
        Set<String> strangers = transport.outnumberedBy();
        if (!strangers.isEmpty()) {
            throw new IOException(
                    "%s belongs to another cluster than the directories of %s; check the mounts and the peers' addresses"
                            .formatted(config.directory(), String.join(", ", strangers)));
        }
    }

    private void recordRemoval() throws IOException {
        DurableFiles.replace(config.removalMarker(), new byte[0]);
        LOG.info(
                "Node {} has been removed from the cluster; {} can be deleted",
                config.self().id(),
                config.directory());
    }

    /** Every node answers every route, whatever it holds, so clients need not know the roles. */
    private void serve(
            ClusterService cluster,
            ReplicationService replication,
            StoreService store,
            Transport transport,
            NodeSecurity secrets,
            NodeProbes probes,
            boolean mayBeABackup)
            throws IOException {
        Groups groups = replication.groups();
        Admission admission = new Admission(settings, scheduler, System::nanoTime, metrics);
        AdmissionTimers pulse = own(new AdmissionTimers(admission));
        MappedShards shardCount = new MappedShards(cluster);
        TableShards shards = new TableShards(groups, shardCount, store.objects(), settings, admission::othersAreActive);
        registerCounters(shards);
        ObjectStore objects = shards.files();
        Catalog catalog = shards.catalog();
        Home home = startHome(groups, shards, transport, cluster, admission);
        suspectABackupIf(mayBeABackup, home, cluster);

        Housekeeper housekeeper = own(new Housekeeper(shards, groups, admission::isFull, settings, metrics));
        pulse.trade(transport, () -> nodeIds(cluster), housekeeper::backlogs);
        own(Splitter.start(cluster.splitting(), shards.splitDriver()));
        own(AutoSplits.start(cluster.splitting(), shards, settings));
        startUpkeep(housekeeper, catalog, objects, new ChoreOffers(transport, cluster));

        ClusterSecret signing = cluster.identity().signingSecret(config.secret());
        Gateway.Security security = secrets.forPorts(signing, home.tenants(), clock.checked());
        AccessNews.shareOver(transport, cluster, security.permits());
        SignedCredentials credentials = new SignedCredentials(signing);
        IcebergService iceberg = iceberg(catalog, objects, transport, cluster);
        S3Server s3 = new S3Server(
                objects,
                VisitRelay.over(transport, iceberg.renderedObjects(), scheduler),
                credentials,
                security.permits(),
                new UploadReceipts(signing, Numbering::describe),
                admission,
                settings,
                clock.checked(),
                metrics);
        Ingest ingest = own(new Ingest(catalog, objects, scheduler, settings, metrics));
        LocalQueryService queries = queryService(
                new QueryLedgers(groups, shardCount),
                startMetering(home, shards, admission),
                objects,
                transport,
                cluster);
        NodeQueries sql = own(new NodeQueries(config, security, sockets, catalog, clock));
        own(cluster.attach(new NodeParts(store, shards, queries::runningHere, () -> listens, probes, metrics, config)));
        Backend backend = new Backend(catalog, home, storageAccess(credentials, cluster, transport), clock, admission);

        NodeView view = view(cluster, groups, store);
        QueryRoutes queryRoutes = new QueryRoutes(backend, queries, new Paging(signing));
        Gateway gateway = own(Gateway.create(
                backend,
                view,
                security,
                List.of(
                        new IcebergRoutes(backend, iceberg),
                        new EventRoutes(backend, ingest, settings.get(TableSettings.REQUEST_KEY)),
                        fileRoutes(backend, objects, view),
                        new UndropRoutes(backend, objects),
                        queryRoutes,
                        new MembershipRoutes(cluster.admin(), this::newMember),
                        new RebuildRoutes(cluster.admin()),
                        new UpgradeRoutes(cluster.upgrade()),
                        new DigestRoutes(replication.digests()::compare),
                        backupRoutes(cluster, groups, store.objects(), home),
                        auditRoutes(new Audit(catalog, objects, clock), cluster)),
                settings,
                metrics));
        rehearsed.join();
        listen(s3, gateway, security.tls(), cluster);
        sql.startWorker(own(queries), queryRoutes, cluster, metrics);
    }

    private void registerCounters(TableShards shards) {
        Gauge.builder("tallyhouse.slowed.tables", shards::slowedTables).register(metrics);
        FunctionCounter.builder("tallyhouse.catalog.repacks", shards.packer().repacks(), LongAdder::sum)
                .register(metrics);
    }

    private Home startHome(
            Groups groups, TableShards shards, Transport transport, ClusterService cluster, Admission admission) {
        return own(Home.start(
                groups,
                shards.lifecycle(),
                new MappedShards(cluster),
                AdmittedLimits.sharedOver(transport, cluster, admission),
                settings));
    }

    private SqlMeter startMetering(Home home, TableShards shards, Admission admission) {
        shards.enforce(tenant -> admission.reached(tenant, Limit.STORED_BYTES, clock.millis()));
        return own(new MeterTimers(
                        shards.meterReports(home.metering(), clock),
                        home.metering().newSqlMeter(clock),
                        settings.get(HomeSettings.METERING_PERIOD)))
                .sql();
    }

    private static List<String> nodeIds(ClusterService cluster) {
        return cluster.map().nodes().stream().map(ClusterNode::id).toList();
    }

    private FileRoutes fileRoutes(Backend backend, ObjectStore objects, NodeView view) {
        FileIngest files = own(new FileIngest(backend.catalog(), objects, scheduler, decoders, metrics));
        return new FileRoutes(backend, files, view::namingLeader);
    }

    private void listen(S3Server s3, Gateway gateway, Tls tls, ClusterService cluster) {
        HttpServer server = own(new HttpServer(tls, sockets));
        server.askToBeAvoidedWhile(() -> stopping || isSlow(cluster));
        s3.listen(server, config.s3ListenAddress());
        gateway.listen(server, config.httpListenAddress());
        listens = true;
    }

    @Override
    public void close() throws IOException {
        started.close();
    }

    private static AuditRoutes auditRoutes(Audit audit, ClusterService cluster) {
        return new AuditRoutes(audit::page, audit::eraseLeaked, cluster::stoppedAnywhere);
    }

    private BackupRoutes backupRoutes(ClusterService cluster, Groups groups, ObjectStore objects, Home home) {
        Function<Groups, TableShards> clients =
                shown -> new TableShards(shown, new MappedShards(cluster), objects, settings);
        return new BackupRoutes(new BackupService(cluster, groups, clients, objects, home, settings)::answer);
    }

    private void suspectABackupIf(boolean mayBeOne, Home home, ClusterService cluster) {
        if (mayBeOne) {
            Map<Integer, List<String>> holders = cluster.map().shards();
            home.suspectABackup(shard -> holders.getOrDefault(shard, List.of())
                    .contains(config.self().id()));
        }
    }

    private void startUpkeep(Housekeeper housekeeper, Catalog catalog, ObjectStore objects, ChoreOffers offers) {
        Set<Role> roles = config.self().roles();
        if (roles.contains(Role.WORKER)) {
            WorkerClocks clocks = new WorkerClocks(
                    clock, own(SureClock.start(config.directory().resolve(SureClock.FILE), clock)));
            Maintenance worker = own(Maintenance.start(
                    catalog, objects, clocks, scheduler, housekeeper::shouldYield, settings, metrics));
            offers.deliverTo(worker::offer);
        }
        catalog.upkeep().onDue(offers);
        if (roles.contains(Role.CATALOG)) {
            housekeeper.start();
        }
    }

    private LocalQueryService queryService(
            QueryLedgers ledgers, SqlMeter meter, ObjectStore objects, Transport transport, Cluster cluster) {
        QueryOffers offers = new QueryOffers(transport, cluster);
        LocalQueryService queries = new LocalQueryService(ledgers, offers, meter::charge, objects, clock, settings);
        offers.deliverTo(queries::offer);
        Gauge.builder("tallyhouse.queries.queued", queries::queued).register(metrics);
        return queries;
    }

    private IcebergService iceberg(Catalog catalog, ObjectStore objects, Transport transport, ClusterService cluster) {
        ChosenRenderer renderer = new ChosenRenderer(
                transport,
                () -> cluster.confirmedNodes().stream()
                        .filter(node -> node.isActive() && !cluster.slowNodes().contains(node.id()))
                        .map(ClusterNode::id)
                        .toList());
        return new IcebergService(catalog, objects, scheduler, renderer, settings, System::nanoTime);
    }

    private StorageAccess storageAccess(SignedCredentials credentials, ClusterService cluster, Transport transport) {
        return new StorageAccess(
                credentials,
                cluster,
                config.self().id(),
                transport::isConnected,
                settings.get(GatewaySettings.BALANCED_S3_URL));
    }

    private NodeView view(ClusterService cluster, Groups groups, StoreService store) {
        return new NodeView(
                cluster,
                groups,
                () -> isReady(cluster, store),
                () -> isSlow(cluster),
                cluster::stoppedForRequests,
                cluster::status,
                () -> ShardGauges.atOneInstant(metrics::scrape));
    }

    private boolean isReady(ClusterService cluster, StoreService store) {
        return !stopping
                && store.isCaughtUp()
                && !cluster.cannotSaveMap()
                && clock.isSettled()
                && cluster.map()
                        .node(config.self().id())
                        .filter(ClusterNode::isActive)
                        .isPresent();
    }

    private boolean isSlow(ClusterService cluster) {
        return cluster.slowNodes().contains(config.self().id());
    }

    /** The file is read again, so that a cluster of one can grow without a restart. */
    private ClusterNode newMember(String id, Map<String, String> fields) {
        if (config.members().size() == 1) {
            try {
                NodeConfig.read(config.file()).requireAnotherMember();
            } catch (IOException unreadable) {
                throw new UncheckedIOException(unreadable);
            }
        }
        return Members.parse(id, fields);
    }

    /** Lets a load balancer turn away before the ports close, so that it sends no request that would be cut short. */
    private void giveNotice() {
        stopping = true;
        Uninterruptibles.sleepUninterruptibly(settings.get(GatewaySettings.BALANCER_NOTICE));
    }

    private AddressBook addressBook(Roster atStart, Roster now) {
        return new AddressBook(
                peerAddresses(config.members(), now.removed().keySet()),
                peerAddresses(now.nodes(), Set.of()),
                peerAddresses(atStart.nodes(), Set.of()),
                Maps.filterValues(now.removed(), address -> !address.isEmpty()),
                now.unconfirmed());
    }

    private static Map<String, String> peerAddresses(List<ClusterNode> nodes, Set<String> gone) {
        return nodes.stream()
                .filter(node -> !gone.contains(node.id()))
                .collect(Collectors.toMap(ClusterNode::id, ClusterNode::peerAddress));
    }

    private <T extends AutoCloseable> T own(T part) {
        started.register(() -> {
            try {
                part.close();
            } catch (Exception problem) {
                throw new IOException(part.getClass().getSimpleName() + " did not stop cleanly", problem);
            }
        });
        return part;
    }
}
