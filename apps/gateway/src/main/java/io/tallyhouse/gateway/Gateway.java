package io.tallyhouse.gateway;

import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.catalog.client.shard.TableSettings;
import io.tallyhouse.catalog.client.tenants.TenantPermits;
import io.tallyhouse.catalog.client.tenants.Tenants;
import io.tallyhouse.gateway.admin.AuditLogRoutes;
import io.tallyhouse.gateway.admin.KeyringRoutes;
import io.tallyhouse.gateway.admin.LimitRoutes;
import io.tallyhouse.gateway.admin.NodeRoutes;
import io.tallyhouse.gateway.admin.TenantRoutes;
import io.tallyhouse.gateway.auth.Attribution;
import io.tallyhouse.gateway.auth.ClientSecrets;
import io.tallyhouse.gateway.auth.Guard;
import io.tallyhouse.gateway.auth.Providers;
import io.tallyhouse.gateway.http.ApiSession;
import io.tallyhouse.gateway.http.Dispatcher;
import io.tallyhouse.gateway.http.Route;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.gateway.routes.ConfigRoutes;
import io.tallyhouse.gateway.routes.ConsoleRoutes;
import io.tallyhouse.gateway.routes.CredentialRoutes;
import io.tallyhouse.gateway.routes.FilePageJson;
import io.tallyhouse.gateway.routes.HistoryRoutes;
import io.tallyhouse.gateway.routes.MeteringRoutes;
import io.tallyhouse.gateway.routes.NameRoutes;
import io.tallyhouse.gateway.routes.NamespaceRoutes;
import io.tallyhouse.gateway.routes.OauthRoutes;
import io.tallyhouse.gateway.routes.Paging;
import io.tallyhouse.gateway.routes.PinListRoutes;
import io.tallyhouse.gateway.routes.PinPauses;
import io.tallyhouse.gateway.routes.PinRoutes;
import io.tallyhouse.gateway.routes.TableRoutes;
import io.tallyhouse.gateway.routes.TagRoutes;
import io.tallyhouse.gateway.writes.CommitRoutes;
import io.tallyhouse.gateway.writes.RemovalRoutes;
import io.tallyhouse.http.HttpPort;
import io.tallyhouse.http.HttpServer;
import io.tallyhouse.http.PortLimits;
import io.tallyhouse.model.ClusterSecret;
import io.tallyhouse.model.store.UploadReceipts;
import io.tallyhouse.runtime.Scheduling;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.transport.Tls;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** A node's HTTP front: Iceberg's REST protocol, our extensions, and the operator's routes. */
public final class Gateway implements AutoCloseable {
    /** What the gateway signs with, checks callers with, and encrypts with. */
    public record Security(ClusterSecret cluster, Guard guard, TenantPermits permits, Tls tls) {}

    /** Room for a filter with a long list of values. */
    private static final int MAX_URL_BYTES = 64 << 10;

    private static final Duration STRANGER_WAIT = Duration.ofSeconds(60);

    private final Routes routes;
    private final Dispatcher dispatcher;
    private final PortLimits limits;

    private Gateway(Routes routes, Dispatcher dispatcher, Settings settings) {
        this.routes = routes;
        this.dispatcher = dispatcher;
        Duration idle = settings.get(GatewaySettings.IDLE);
        this.limits =
                new PortLimits(MAX_URL_BYTES, settings.get(GatewaySettings.MAX_CONNECTIONS), idle, idle, STRANGER_WAIT);
    }

    /** @param more the routes of features that need more than the backend has */
    public static Gateway create(
            Backend backend,
            NodeView node,
            Security security,
            List<RouteSet> more,
            Settings settings,
            MeterRegistry metrics) {
        Tenants tenants = backend.home().tenants();
        Guard guard = security.guard();
        ClientSecrets secrets = new ClientSecrets(security.cluster(), new SecureRandom());
        Providers providers = new Providers(settings.get(GatewaySettings.ISSUERS), backend.clock());
        Paging paging = new Paging(security.cluster());
        FilePageJson files = new FilePageJson(backend.catalog().tables(), paging, backend);
        Routes routes = new Routes(new Attribution(guard, backend.home().auditLog())::wrap);
        List<RouteSet> own = List.of(
                new CommitRoutes(backend, node, new UploadReceipts(security.cluster())),
                new RemovalRoutes(backend),
                new TableRoutes(backend, node),
                new HistoryRoutes(backend, paging, files),
                new CredentialRoutes(backend),
                new PinRoutes(backend, files, settings.get(TableSettings.PIN_MAX), new PinPauses()),
                new PinListRoutes(backend, paging),
                new TagRoutes(backend),
                new NameRoutes(backend.home().names(), backend.catalog(), paging),
                new NamespaceRoutes(backend, paging),
                new OauthRoutes(security.permits(), guard.tokens(), providers, backend.admission()),
                new LimitRoutes(backend, node.cluster(), paging, backend.clock().millis()),
                new ConfigRoutes(backend.home().requestKeyLifetime()),
                new MeteringRoutes(backend, paging),
                new TenantRoutes(tenants, secrets, security.permits(), paging),
                new KeyringRoutes(backend.home(), secrets, providers, security.permits()),
                new AuditLogRoutes(backend.home(), paging),
                new NodeRoutes(node),
                new ConsoleRoutes());
        Stream.concat(own.stream(), more.stream()).forEach(set -> set.addTo(routes));
        Dispatcher dispatcher = new Dispatcher(
                routes,
                guard,
                backend.admission(),
                settings.get(GatewaySettings.MAX_BODY_BYTES),
                settings.get(GatewaySettings.BUFFER_BYTES),
                metrics);
        return new Gateway(routes, dispatcher, settings);
    }

    public HttpPort listen(HttpServer server, InetSocketAddress address) {
        HttpPort port = server.listen(address, limits, () -> new ApiSession(dispatcher));
        port.runOnEachLoop(Scheduling::goFirst);
        return port;
    }

    public List<Route> routes() {
        return routes.all();
    }

    /** Close the server first. */
    @Override
    public void close() {
        dispatcher.close();
    }
}
