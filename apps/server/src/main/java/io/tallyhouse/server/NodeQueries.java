package io.tallyhouse.server;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.client.http.Trust;
import io.tallyhouse.gateway.Gateway;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.gateway.routes.QueryRoutes;
import io.tallyhouse.membership.Cluster;
import io.tallyhouse.membership.ClusterNode;
import io.tallyhouse.membership.Role;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.upgrade.Gate;
import io.tallyhouse.postgres.PostgresPort;
import io.tallyhouse.query.engine.DuckEngine;
import io.tallyhouse.query.flight.FlightPort;
import io.tallyhouse.query.flight.SignInTokens;
import io.tallyhouse.query.service.FairConnections;
import io.tallyhouse.query.service.LocalQueryService;
import io.tallyhouse.query.service.QuerySettings;
import io.tallyhouse.replication.ReplicationSettings;
import io.tallyhouse.runtime.DiskHealth;
import io.tallyhouse.runtime.DiskProbe;
import io.tallyhouse.server.config.NodeConfig;
import io.tallyhouse.transport.ClientSockets;
import io.tallyhouse.transport.Tls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Map;
import java.util.Optional;
import javax.net.ssl.SSLContext;

/** The parts of SQL that are clients of this node's own HTTP port: the two SQL ports, and on a worker the engine. */
final class NodeQueries implements AutoCloseable {
    private final NodeConfig config;
    private final Gateway.Security security;
    private final Gate gate;
    private final Tallyhouse self;
    private final Optional<FlightPort> flight;
    private final Optional<PostgresPort> postgres;
    private Optional<DiskProbe> probe = Optional.empty();
    private volatile Optional<QueryRoutes> routes = Optional.empty();

    NodeQueries(NodeConfig config, Gateway.Security security, ClientSockets sockets, Gate gate, InstantSource clock)
            throws IOException {
        this.gate = gate;
        this.config = config;
        this.security = security;
        this.self = Tallyhouse.withinNode(config.self().url(), trust(security.tls()), clock);
        Optional<InetSocketAddress> address = config.flightListenAddress();
        this.flight = address.isPresent()
                ? Optional.of(new FlightPort(
                        address.get(),
                        self,
                        new SignInTokens(
                                security.cluster(), config.settings().get(QuerySettings.FLIGHT_SIGN_IN), clock),
                        security.tls()::http2Context,
                        new FairConnections(config.settings().get(QuerySettings.FLIGHT_CONNECTIONS)),
                        sockets))
                : Optional.empty();
        Optional<InetSocketAddress> postgresAddress = config.postgresListenAddress();
        this.postgres = postgresAddress.isPresent()
                ? Optional.of(new PostgresPort(
                        postgresAddress.get(),
                        self,
                        this::readDirectly,
                        gate,
                        security.tls(),
                        sockets,
                        config.settings()))
                : Optional.empty();
    }

    private static SSLContext trust(Tls tls) {
        return tls.authorities().isPresent()
                ? Trust.following(() -> tls.authorities().orElseThrow())
                : Trust.standard();
    }

    /** Call it once the HTTP port is open. */
    void startWorker(LocalQueryService queries, QueryRoutes ownRoutes, Cluster cluster, MeterRegistry metrics) {
        String id = config.self().id();
        if (config.self().roles().contains(Role.WORKER)) {
            Path directory = config.directory().resolve("sql");
            DuckEngine engine = DuckEngine.start(config.settings(), directory, gate, metrics);
            DiskHealth disk = new DiskHealth(System::nanoTime);
            probe = Optional.of(new DiskProbe(directory, disk));
            long fullBelowBytes = config.settings().get(ReplicationSettings.RESERVED_BYTES);
            queries.startWorker(
                    id,
                    engine,
                    new LocalSubmitters(self, security, ownRoutes::spentQuota),
                    () -> cluster.map().node(id).filter(ClusterNode::isActive).isPresent()
                            && directory.toFile().getUsableSpace() >= fullBelowBytes,
                    disk,
                    metrics);
            routes = Optional.of(ownRoutes);
        }
    }

    private Optional<byte[]> readDirectly(Tenant caller, Map<String, Object> submission) {
        try {
            return routes.flatMap(
                    own -> own.readDirectly(security.guard().identify("Bearer " + caller.token()), (ObjectNode)
                            Json.parse(RestJson.write(submission), "the statement")));
        } catch (RequestException refusal) {
            // The route refuses it again, and its client knows when to sign in anew or to wait.
            return Optional.empty();
        }
    }

    @Override
    public void close() {
        probe.ifPresent(DiskProbe::close);
        flight.ifPresent(FlightPort::close);
        postgres.ifPresent(PostgresPort::close);
        self.close();
    }
}
