package io.tallyhouse.server;

import com.google.common.util.concurrent.MoreExecutors;
import io.tallyhouse.catalog.client.tenants.TenantPermits;
import io.tallyhouse.catalog.client.tenants.Tenants;
import io.tallyhouse.gateway.Gateway;
import io.tallyhouse.gateway.GatewaySettings;
import io.tallyhouse.gateway.auth.Guard;
import io.tallyhouse.gateway.auth.OperatorTokens;
import io.tallyhouse.gateway.auth.Tokens;
import io.tallyhouse.model.ClusterSecret;
import io.tallyhouse.runtime.Repeats;
import io.tallyhouse.server.config.NodeConfig;
import io.tallyhouse.transport.PemTls;
import io.tallyhouse.transport.Tls;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's operator tokens and certificate. It follows their files, so that either can be replaced while it serves. */
final class NodeSecurity implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeSecurity.class);
    private static final Duration POLL = Duration.ofSeconds(1);
    private static final Duration SUSPENSION_POLL = Duration.ofSeconds(10);

    private final NodeConfig config;
    private final OperatorTokens operatorTokens;
    private final Optional<PemTls> tls;
    private final Map<String, String> complaints = new HashMap<>();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("secret-files").daemon().factory());
    private final Executor saver = MoreExecutors.newSequentialExecutor(Thread::startVirtualThread);

    NodeSecurity(NodeConfig config) throws IOException {
        this.config = config;
        this.operatorTokens = new OperatorTokens(config.adminTokens());
        this.tls = config.loadTls();
        Repeats.every(POLL, timer, "reload tokens and certificates", this::reload);
    }

    Tls tls() {
        return tls.map(Tls.class::cast).orElse(Tls.NONE);
    }

    /** Not a number without TLS. */
    double certificateSecondsLeft() {
        return tls.map(files -> (double) Duration.between(InstantSource.system().instant(), files.expiry())
                        .toSeconds())
                .orElse(Double.NaN);
    }

    /** What every port that tenants reach checks them with. */
    Gateway.Security forPorts(ClusterSecret secret, Tenants tenants, InstantSource clock) {
        // The machine's own clock, which goes on while it sleeps. A step of it costs only one more read.
        TenantPermits permits = new TenantPermits(
                tenants,
                new KeyringFiles(config.directory().resolve("keyrings"), saver),
                config.settings(),
                InstantSource.system(),
                System::nanoTime);
        Repeats.every(SUSPENSION_POLL, timer, "check suspensions", permits::recheckSuspensions);
        Tokens tokens = new Tokens(secret, config.settings().get(GatewaySettings.TOKEN_LIFETIME), permits, clock);
        return new Gateway.Security(secret, new Guard(tokens, operatorTokens), permits, tls());
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    private void reload() {
        reload(
                "admin tokens",
                () -> operatorTokens.replace(NodeConfig.read(config.file()).adminTokens()));
        tls.ifPresent(files -> reload("TLS files", files::reload));
    }

    private void reload(String what, Callable<Boolean> changed) {
        try {
            if (changed.call()) {
                LOG.info("Now using the new {}", what);
            }
            complaints.remove(what);
        } catch (Exception unusable) {
            String complaint = unusable.toString();
            if (!complaint.equals(complaints.put(what, complaint))) {
                LOG.warn("Keeping the old {}: {}", what, complaint);
            }
        }
    }
}
