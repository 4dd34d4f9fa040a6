package io.tallyhouse.server;

import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.client.http.Timeouts;
import io.tallyhouse.client.http.Trust;
import io.tallyhouse.gateway.Gateway;
import io.tallyhouse.membership.Cluster;
import io.tallyhouse.membership.ClusterNode;
import io.tallyhouse.membership.Role;
import io.tallyhouse.postgres.PostgresPort;
import io.tallyhouse.query.engine.DuckEngine;
import io.tallyhouse.query.flight.FlightPort;
import io.tallyhouse.query.flight.SignInTokens;
import io.tallyhouse.query.service.LocalQueryService;
import io.tallyhouse.query.service.QuerySettings;
import io.tallyhouse.replication.ReplicationSettings;
import io.tallyhouse.runtime.DiskHealth;
import io.tallyhouse.runtime.DiskProbe;
import io.tallyhouse.server.config.NodeConfig;
import io.tallyhouse.transport.Tls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLContext;

/** The parts of SQL that are clients of this node's own HTTP port: the two SQL ports, and on a worker the engine. */
final class NodeQueries implements AutoCloseable {
    private final NodeConfig config;
    private final Gateway.Security security;
    private final Tallyhouse self;
    private final Optional<FlightPort> flight;
    private final Optional<PostgresPort> postgres;
    private Optional<DiskProbe> probe = Optional.empty();

    NodeQueries(NodeConfig config, Gateway.Security security, InstantSource clock) throws IOException {
        this.config = config;
        this.security = security;
        this.self = Tallyhouse.connect(List.of(config.self().url()), Timeouts.DEFAULT, trust(security.tls()), clock);
        Optional<InetSocketAddress> address = config.flightListenAddress();
        this.flight = address.isPresent()
                ? Optional.of(new FlightPort(
                        address.get(),
                        self,
                        new SignInTokens(
                                security.cluster(), config.settings().get(QuerySettings.FLIGHT_SIGN_IN), clock),
                        security.tls()::http2Context,
                        config.settings().get(QuerySettings.FLIGHT_CONNECTIONS)))
                : Optional.empty();
        Optional<InetSocketAddress> postgresAddress = config.postgresListenAddress();
        this.postgres = postgresAddress.isPresent()
                ? Optional.of(new PostgresPort(postgresAddress.get(), self, security.tls(), config.settings()))
                : Optional.empty();
    }

    private static SSLContext trust(Tls tls) {
        return tls.authorities().isPresent()
                ? Trust.following(() -> tls.authorities().orElseThrow())
                : Trust.standard();
    }

    /** Call it once the HTTP port is open. */
    void startWorker(LocalQueryService queries, Cluster cluster, MeterRegistry metrics) {
        String id = config.self().id();
        if (config.self().roles().contains(Role.WORKER)) {
            Path directory = config.directory().resolve("sql");
            DuckEngine engine = DuckEngine.start(config.settings(), directory, metrics);
            DiskHealth disk = new DiskHealth(System::nanoTime);
            probe = Optional.of(new DiskProbe(directory, disk));
            long fullBelowBytes = config.settings().get(ReplicationSettings.RESERVED_BYTES);
            queries.startWorker(
                    id,
                    engine,
                    new LocalSubmitters(self, security),
                    () -> cluster.map().node(id).filter(ClusterNode::isActive).isPresent()
                            && directory.toFile().getUsableSpace() >= fullBelowBytes,
                    disk,
                    metrics);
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
