package io.tallyhouse.bench.faults;

import com.google.common.base.Preconditions;
import io.tallyhouse.bench.faults.IncidentReport.Goal;
import io.tallyhouse.bench.load.Latency;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.cli.local.LocalCluster;
import io.tallyhouse.client.ClusterStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One thing that happens to a cluster's machines while the Java client writes. */
public final class Incident {
    /** What a slow node may cost before it has been relieved. */
    private static final Duration RELIEF = Duration.ofSeconds(5);

    /** The same for a death or a cut link. */
    private static final Duration FAILOVER = Duration.ofSeconds(2);

    private static final Duration THROTTLE_PERIOD = Duration.ofMillis(300);
    private static final Duration SYNC_DELAY = Duration.ofMillis(100);

    /** The longest that a node which is back is watched while it is handed its shards. */
    private static final Duration HANDING_BACK = Duration.ofSeconds(40);

    private static final Goal SLOWEST_WRITE = Goal.slowestMs(700);
    private static final Goal UNDISTURBED = Goal.timesQuietP99(1.5);

    public enum Kind {
        SLOW_CPU,
        SLOW_DISK,
        DEATH,
        CUT_LINK,
        RESTART
    }

    private interface Action {
        void run() throws IOException, InterruptedException;
    }

    /** The writes to some shards that fell due in a stretch of the run. */
    private record Phase(
            String name,
            long fromNanos,
            long toNanos,
            IntPredicate shards,
            @Nullable Goal goal) {
        Phase(String name, long fromNanos, long toNanos) {
            this(name, fromNanos, toNanos, _ -> true, null);
        }

        Latency of(List<ClientWrites.Write> writes, ToLongFunction<ClientWrites.Write> nanos) {
            return Latency.of(writes.stream()
                    .filter(write -> write.dueNanos() >= fromNanos && write.dueNanos() < toNanos)
                    .filter(write -> shards.test(write.shard()))
                    .mapToLong(nanos));
        }
    }

    private final Target target;
    private final ClientWrites load;
    private final Duration window;
    private final List<Phase> phases = new ArrayList<>();

    private Incident(Target target, ClientWrites load, Duration window) {
        this.target = target;
        this.load = load;
        this.window = window;
    }

    public static IncidentReport run(Kind kind, Target target, Workload workload)
            throws IOException, InterruptedException {
        try (Network network = new Network()) {
            Action fault = prepare(kind, target.ownCluster(), network);
            try (ClientWrites load = new ClientWrites(target, workload)) {
                load.clock().awaitUnlessPast(workload.warmUpNanos());
                Incident incident = new Incident(target, load, Duration.ofSeconds(workload.seconds()));
                incident.watch("quiet", incident.window);
                incident.strike(kind, fault);
                // A cut that the nodes bear well looks just like none.
                Preconditions.checkState(
                        kind != Kind.CUT_LINK || network.hasHeldBytes(),
                        "the link was not cut: its nodes did not use the relay");
                return incident.report();
            }
        }
    }

    /** Restarts the nodes that need a library or relays for the fault, and returns what sets it off. */
    private static Action prepare(Kind kind, LocalCluster cluster, Network network)
            throws IOException, InterruptedException {
        Machine first = machines(cluster).getFirst();
        Machine victim = machines(cluster).getLast();
        Action fault = () -> {};
        if (kind == Kind.SLOW_DISK) {
            victim.stop();
            Impairments impairments = victim.impair();
            fault = () -> impairments.delaySyncs(SYNC_DELAY);
        } else if (kind == Kind.CUT_LINK) {
            first.stop();
            victim.stop();
            network.reroute(first.id(), first.configFile(), List.of(victim.id()));
            network.reroute(victim.id(), victim.configFile(), List.of(first.id()));
            fault = () -> network.setBothWays(first.id(), victim.id(), Valve.Setting.HOLDING);
        }
        cluster.up();
        return fault;
    }

    private void strike(Kind kind, Action prepared) throws IOException, InterruptedException {
        Machine victim = machines(target.ownCluster()).getLast();
        prepared.run();
        switch (kind) {
            case SLOW_CPU -> {
                try (Throttle _ = victim.throttle(THROTTLE_PERIOD)) {
                    watchFirst(RELIEF);
                }
            }
            case SLOW_DISK -> watchFirst(RELIEF);
            case CUT_LINK -> watchFirst(FAILOVER);
            case DEATH -> {
                Set<Integer> led = victim.shardsLed(target.admin().cluster());
                silence(victim, led);
                bringBack("return", victim);
                during("crash", () -> {
                    victim.kill();
                    Thread.sleep(FAILOVER);
                });
                victim.forgetMarks();
                victim.setDiskAside();
                bringBack("rebuild", victim);
            }
            case RESTART -> restartEach();
        }
    }

    /** A machine that loses power closes no connection, and nor does a stopped process. */
    private void silence(Machine victim, Set<Integer> led) throws IOException, InterruptedException {
        long fromNanos = load.clock().elapsedNanos();
        victim.signal("STOP");
        watchFirst(FAILOVER);
        long toNanos = load.clock().elapsedNanos();
        phases.add(new Phase("death", fromNanos, toNanos, _ -> true, SLOWEST_WRITE));
        phases.add(new Phase("other shards", fromNanos, toNanos, shard -> !led.contains(shard), UNDISTURBED));
        victim.kill();
    }

    /** Lasts until every copy is back and the node leads its share again, and for a window at least. */
    private void bringBack(String name, Machine victim) throws IOException, InterruptedException {
        long fromNanos = begin(name);
        victim.start();
        try (Monitor monitor = new Monitor(target.ownCluster().adminToken())) {
            monitor.awaitRedundancy(target::urls);
        }
        long giveUpNanos = load.clock().elapsedNanos() + HANDING_BACK.toNanos();
        while (!leadsItsShare(victim, target.admin().cluster()) && load.clock().elapsedNanos() < giveUpNanos) {
            Thread.sleep(Duration.ofSeconds(1));
        }
        load.clock().awaitUnlessPast(fromNanos + window.toNanos());
        phases.add(new Phase(name, fromNanos, load.clock().elapsedNanos(), _ -> true, UNDISTURBED));
    }

    private static boolean leadsItsShare(Machine node, ClusterStatus status) {
        Set<Integer> led = node.shardsLed(status);
        return status.settled()
                && status.shards().stream()
                        .filter(shard -> shard.replicas().getFirst().equals(node.id()))
                        .allMatch(shard -> led.contains(shard.id()));
    }

    private void restartEach() throws IOException, InterruptedException {
        long fromNanos = load.clock().elapsedNanos();
        for (Machine node : machines(target.ownCluster())) {
            during(node + " stops", node::stop);
            during(node + " starts", target.ownCluster()::up);
            watch(node + " cold", window);
        }
        phases.add(new Phase("throughout", fromNanos, load.clock().elapsedNanos()));
    }

    private void watchFirst(Duration allowed) throws IOException, InterruptedException {
        watch("first " + allowed.toSeconds() + " s", allowed);
        watch("after that", window);
    }

    private void watch(String name, Duration length) throws IOException, InterruptedException {
        during(name, () -> Thread.sleep(length));
    }

    private void during(String name, Action action) throws IOException, InterruptedException {
        long fromNanos = begin(name);
        action.run();
        phases.add(new Phase(name, fromNanos, load.clock().elapsedNanos()));
    }

    /** A run that fails or is stopped has no report, so this is all that tells how far it came. */
    private long begin(String phase) {
        long nowNanos = load.clock().elapsedNanos();
        target.progress().printf("After %d s: %s%n", Duration.ofNanos(nowNanos).toSeconds(), phase);
        return nowNanos;
    }

    private IncidentReport report() {
        Map<String, Long> commands = new TreeMap<>();
        ClusterStatus status = target.admin().cluster();
        status.nodes().forEach(node -> commands.put(node.id(), 0L));
        status.shards()
                .forEach(shard -> commands.merge(
                        Objects.requireNonNullElse(shard.leader(), "none"), shard.commandsPerSecond(), Long::sum));
        List<ClientWrites.Write> writes = load.stop();
        long startNanos = phases.getFirst().toNanos();
        List<Long> p99s = new ArrayList<>();
        for (long nanos = startNanos; nanos < phases.getLast().toNanos(); nanos += 1_000_000_000) {
            p99s.add(Math.round(new Phase("", nanos, nanos + 1_000_000_000)
                    .of(writes, ClientWrites.Write::nanos)
                    .p99Ms()));
        }
        return new IncidentReport(
                phases.stream()
                        .map(phase -> new IncidentReport.Timed(
                                phase.name(),
                                (phase.toNanos() - phase.fromNanos()) / 1e9,
                                phase.of(writes, ClientWrites.Write::nanos),
                                phase.of(writes, ClientWrites.Write::uploadNanos),
                                phase.goal()))
                        .toList(),
                p99s,
                commands,
                load.problems());
    }

    private static List<Machine> machines(LocalCluster cluster) {
        return cluster.nodes().stream().map(node -> new Machine(cluster, node)).toList();
    }
}
