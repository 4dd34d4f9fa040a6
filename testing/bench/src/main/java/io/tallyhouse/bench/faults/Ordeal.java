package io.tallyhouse.bench.faults;

import io.tallyhouse.bench.load.RunClock;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.cli.local.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** What one node goes through: a window each of quiet, of a slow disk and of death, and two of being rebuilt. */
public record Ordeal(Target target, Machine victim, Impairments impairments, Duration window, Duration syncDelay) {
    /** For the slow disk to catch up. */
    private static final Duration GAP = Duration.ofSeconds(3);

    /** A dead machine is silent. The generator would wait for it for ever, so after this its connections are broken. */
    private static final Duration SILENCE = Duration.ofSeconds(2);

    /** On the run's clock. */
    public record Stretch(long fromNanos, long toNanos) {}

    /**
     * @param ledWhenSlow the shards that the node led when its disk became slow
     * @param outage until the last of the dead node's shards had committed again
     * @param rebuild which may outlast the load
     */
    public record Course(
            Stretch quiet,
            Stretch slow,
            Set<Integer> ledWhenSlow,
            Stretch dead,
            Set<Integer> ledAtDeath,
            Duration outage,
            Stretch rebuild) {}

    public static Duration length(Duration window) {
        return window.multipliedBy(5).plus(GAP);
    }

    public static Ordeal prepare(Target target, Duration window, Duration syncDelay)
            throws IOException, InterruptedException {
        LocalCluster cluster = target.ownCluster();
        Machine victim = new Machine(cluster, cluster.nodes().getLast());
        victim.stop();
        Impairments impairments = victim.impair();
        cluster.up();
        return new Ordeal(target, victim, impairments, window, syncDelay);
    }

    /** Returns once the cluster is whole again. */
    public Course run(RunClock clock, long fromNanos, ShardProbes probes) throws IOException, InterruptedException {
        Stretch quiet = windowFrom(fromNanos);
        Stretch slow = windowFrom(quiet.toNanos());
        clock.awaitUnlessPast(slow.fromNanos());
        impairments.delaySyncs(syncDelay);
        Set<Integer> ledWhenSlow = victim.shardsLed(target.admin().cluster());
        clock.awaitUnlessPast(slow.toNanos());
        impairments.clear();
        if (target.metrics().sum("replication_log_sync_seconds_max") * 1000 < syncDelay.toMillis()) {
            throw new IllegalStateException("no sync was slow, so the library did not take effect");
        }

        clock.awaitUnlessPast(slow.toNanos() + GAP.toNanos());
        probes.findLeaders();
        Set<Integer> ledAtDeath = victim.shardsLed(target.admin().cluster());
        Stretch dead = windowFrom(clock.elapsedNanos());
        victim.signal("STOP");
        CompletableFuture<Duration> outage = probes.timeUntilAllCommit(ledAtDeath);
        clock.awaitUnlessPast(dead.fromNanos() + SILENCE.toNanos());
        victim.kill();
        victim.forgetMarks();
        victim.setDiskAside();

        clock.awaitUnlessPast(dead.toNanos());
        victim.start();
        try (Monitor monitor = new Monitor(target.ownCluster().adminToken())) {
            monitor.awaitRedundancy(target::urls);
        }
        Stretch rebuild = new Stretch(dead.toNanos(), clock.elapsedNanos());
        return new Course(quiet, slow, ledWhenSlow, dead, ledAtDeath, outage.join(), rebuild);
    }

    private Stretch windowFrom(long fromNanos) {
        return new Stretch(fromNanos, fromNanos + window.toNanos());
    }
}
