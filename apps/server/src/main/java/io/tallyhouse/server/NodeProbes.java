package io.tallyhouse.server;

import com.google.common.io.Closer;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.membership.Role;
import io.tallyhouse.runtime.DiskHealth;
import io.tallyhouse.runtime.DiskProbe;
import io.tallyhouse.runtime.ThreadProbe;
import io.tallyhouse.store.StoreService;
import io.tallyhouse.transport.Service;
import io.tallyhouse.transport.Transport;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Times what a write waits for on this node: the thread that runs Raft, and the disk of each of its roles. */
final class NodeProbes implements Closeable {
    private final Closer running = Closer.create();
    private final Map<String, Supplier<Duration>> probes = new HashMap<>();
    private final Map<String, Duration> latest = new ConcurrentHashMap<>();

    NodeProbes(
            Transport transport, DataDirectory directory, StoreService store, Set<Role> roles, MeterRegistry metrics) {
        ThreadProbe threads = new ThreadProbe(transport.threadOf(Service.RAFT).orElseThrow());
        running.register(threads::close);
        probes.put("threads", threads::takeLateness);
        if (roles.contains(Role.CATALOG)) {
            DiskHealth health = new DiskHealth(System::nanoTime);
            running.register(new DiskProbe(directory.replicas(), health));
            probes.put("catalog disk", health::lateness);
        }
        store.diskHealth().ifPresent(health -> probes.put("store disk", health::lateness));
        for (String probe : probes.keySet()) {
            Gauge.builder(
                            "cluster.node.lateness.seconds",
                            () -> latest.getOrDefault(probe, Duration.ZERO).toNanos() / 1e9)
                    .tag("of", probe)
                    .register(metrics);
        }
    }

    Map<String, Duration> lateness() {
        probes.forEach((name, probe) -> latest.put(name, probe.get()));
        return Map.copyOf(latest);
    }

    @Override
    public void close() throws IOException {
        running.close();
    }
}
