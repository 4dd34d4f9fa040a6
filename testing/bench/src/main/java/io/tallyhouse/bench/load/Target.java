package io.tallyhouse.bench.load;

import com.google.common.collect.Maps;
import io.tallyhouse.bench.http.Driver;
import io.tallyhouse.bench.http.RawRequest;
import io.tallyhouse.bench.http.Reply;
import io.tallyhouse.cli.local.LocalCluster;
import io.tallyhouse.client.Admin;
import io.tallyhouse.client.HadoopClasses;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.client.http.Timeouts;
import io.tallyhouse.model.Futures;
import io.tallyhouse.runtime.Scheduling;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** The cluster under test. Closing it deletes the tenants that a run made on someone's own cluster. */
public final class Target implements AutoCloseable {
    private final List<URI> urls;
    private final String adminToken;
    private final PrintWriter progress;
    private final @Nullable ScratchCluster own;
    private final Tallyhouse house;
    private final SSLContext trust;
    private final Driver driver;
    /** Apart, so that a scrape does not queue behind an overload. */
    private final Driver scraper;

    private final String tenantPrefix = "bench-" + UUID.randomUUID().toString().substring(0, 8) + "-";
    private final AtomicInteger tenantsNamed = new AtomicInteger();
    private final List<TenantCredentials> tenants = Collections.synchronizedList(new ArrayList<>());

    private final Queue<TenantCredentials> seededTenants = new ConcurrentLinkedQueue<>();

    private Target(
            List<URI> urls,
            SSLContext trust,
            Driver driver,
            String adminToken,
            PrintWriter progress,
            @Nullable ScratchCluster own) {
        this.trust = trust;
        this.driver = driver;
        this.scraper = new Driver(trust, 1, Scheduling.PATIENT, Driver.PATIENCE);
        this.urls = urls;
        this.adminToken = adminToken;
        this.progress = progress;
        this.own = own;
        HadoopClasses.initialize();
        // Preparation keeps the cluster busy on purpose, and a slow answer is then no reason to ask twice.
        this.house = Tallyhouse.connect(urls, new Timeouts(Duration.ofSeconds(3), Duration.ofMinutes(2)), trust);
    }

    public static Target given(List<URI> urls, SSLContext trust, String adminToken, PrintWriter progress) {
        try (Tallyhouse house = Tallyhouse.connect(urls, Timeouts.DEFAULT, trust)) {
            Driver driver = Driver.apartFromNodes(trust, nodesReached(urls, house.admin(adminToken)));
            return new Target(urls, trust, driver, adminToken, progress, null);
        }
    }

    /** Uploads go to every node that credentials name, however few addresses were given. */
    public static int nodesReached(List<URI> urls, Admin admin) {
        return Math.max(urls.size(), admin.cluster().nodes().size());
    }

    /** The same cluster, for timed requests through another driver, which it closes. */
    public Target through(Driver other) {
        return new Target(urls, trust, other, "", progress, null);
    }

    /** Takes over the cluster, and ends it when closed. */
    public static Target own(ScratchCluster cluster, PrintWriter progress) throws IOException {
        SSLContext trust = cluster.nodes().trust();
        return new Target(
                cluster.urls(),
                trust,
                Driver.besideNodes(trust, cluster.urls().size()),
                cluster.nodes().adminToken(),
                progress,
                cluster);
    }

    public List<URI> urls() {
        return urls;
    }

    public SSLContext trust() {
        return trust;
    }

    public Driver driver() {
        return driver;
    }

    public PrintWriter progress() {
        return progress;
    }

    public Admin admin() {
        return house.admin(adminToken);
    }

    public Tenant createTenant() {
        TenantCredentials credentials = admin().createTenant(tenantPrefix + tenantsNamed.getAndIncrement());
        tenants.add(credentials);
        return signIn(credentials);
    }

    /** Tenants that were there before the run, with the largest first. */
    public void adopt(List<TenantCredentials> seeded) {
        seededTenants.addAll(seeded);
    }

    /** A seeded one while there are any, so that busy tables' rows lie among the seeded rows. */
    Tenant takeTenant() {
        TenantCredentials seeded = seededTenants.poll();
        return seeded == null ? createTenant() : signIn(seeded);
    }

    public Tenant signIn(TenantCredentials credentials) {
        return house.tenant(credentials);
    }

    /** Of the tenants that this run has made, oldest first. */
    public List<TenantCredentials> credentials() {
        return List.copyOf(tenants);
    }

    /** Closing then leaves them on the cluster. */
    public void keepTenants() {
        tenants.clear();
    }

    /** The same tables through another client. */
    public List<Table> reopen(List<Fleet.Member> tables, Tallyhouse client) {
        Map<String, Tenant> byName =
                credentials().stream().collect(Collectors.toMap(TenantCredentials::name, client::tenant));
        return Parallel.map("Opening tables", tables.size(), Parallel.callers(), progress, index -> {
            Fleet.Member member = tables.get(index);
            return Objects.requireNonNull(byName.get(member.tenant().name()))
                    .table(member.table().name());
        });
    }

    public boolean isOwn() {
        return own != null;
    }

    public LocalCluster ownCluster() {
        return Objects.requireNonNull(own, "the cluster is not the benchmark's own")
                .nodes();
    }

    /** The metrics of the nodes that answer. */
    public Metrics metrics() {
        return Metrics.of(metricsByNode(), urls);
    }

    public Map<URI, Metrics> metricsByNode() {
        Map<URI, CompletableFuture<Reply>> asked = Maps.toMap(
                urls,
                node -> scraper.send(
                        node,
                        "",
                        () -> new RawRequest("GET", "/metrics")
                                .to(node, adminToken)
                                .body(new byte[0])));
        Map<URI, Reply> answered = Maps.filterValues(Maps.transformValues(asked, Futures::await), Reply::isSuccess);
        return Map.copyOf(Maps.transformValues(answered, reply -> new Metrics(List.of(reply.text()))));
    }

    @Override
    public void close() throws IOException {
        try (own;
                house;
                driver;
                scraper) {
            if (own == null && !tenants.isEmpty()) {
                Parallel.forEach(
                        "Deleting tenants",
                        tenants.size(),
                        Parallel.callers(),
                        progress,
                        index -> admin().deleteTenant(tenants.get(index).name()));
            }
        }
    }
}
