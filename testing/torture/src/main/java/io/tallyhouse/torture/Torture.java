package io.tallyhouse.torture;

import com.google.common.base.Throwables;
import io.tallyhouse.bench.faults.Network;
import io.tallyhouse.cli.local.ClusterFile;
import io.tallyhouse.cli.local.LocalCluster;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.torture.check.Coverage;
import io.tallyhouse.torture.client.Address;
import io.tallyhouse.torture.client.BackupDrill;
import io.tallyhouse.torture.client.Clients;
import io.tallyhouse.torture.client.OptionalLoad;
import io.tallyhouse.torture.fault.BucketOutages;
import io.tallyhouse.torture.fault.Fault;
import io.tallyhouse.torture.fault.Nemesis;
import io.tallyhouse.torture.fault.Progress;
import io.tallyhouse.torture.history.History;
import io.tallyhouse.torture.history.HistoryEvent.Answered;
import io.tallyhouse.torture.history.HistoryEvent.BucketCut;
import io.tallyhouse.torture.history.HistoryEvent.Sent;
import io.tallyhouse.torture.history.HistoryEvent.Struck;
import io.tallyhouse.torture.history.HistoryEvent.Unexpected;
import io.tallyhouse.torture.history.Span;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run: a cluster of three, clients, and faults until the time is up and enough has been done. */
record Torture(
        Path directory,
        long seed,
        Duration length,
        List<Fault> faults,
        Set<OptionalLoad> loads,
        boolean backsUp,
        Optional<URI> bucket,
        Map<String, String> overrides,
        PrintWriter out) {
    private static final Logger LOG = LoggerFactory.getLogger(Torture.class);

    /** A slow machine gets this much longer to do enough. */
    private static final Duration OVERTIME = Duration.ofMinutes(10);

    /** Added to the production flags. They leave the compilers alone, since one has given wrong answers. */
    private static final List<String> JVM_OPTIONS = List.of("-Xms256m", "-Xmx2g");

    /** Short times and small buffers, so that all background work, flushes and copies of rows happen throughout. */
    static final Map<String, String> SETTINGS = Map.ofEntries(
            Map.entry("cluster.shards", "6"),
            Map.entry("orphan.grace-seconds", Long.toString(Clients.ORPHAN_GRACE.toSeconds())),
            Map.entry("iceberg.hold-seconds", Long.toString(Clients.HOLD.toSeconds())),
            Map.entry("token.seconds", "86400"),
            Map.entry("compaction.quiet-seconds", "5"),
            Map.entry("compaction.threads", "2"),
            Map.entry("maintenance.lease-seconds", "10"),
            Map.entry("maintenance.poll-ms", "300"),
            Map.entry("buffer.pack-seconds", "3"),
            Map.entry("buffer.repack-seconds", "2"),
            Map.entry("buffer.shard-bytes", Integer.toString(2 << 20)),
            Map.entry("replication.log-retained-bytes", Integer.toString(4 << 20)),
            Map.entry("replication.write-buffer-bytes", Integer.toString(16 << 20)));

    /** Leaves the nodes' logs in the directory, and returns the record. */
    History run() throws IOException, InterruptedException {
        History history = new History();
        LoggedErrors errors = new LoggedErrors(directory, history);
        try (BucketOutages outages = new BucketOutages(history, seed)) {
            Map<String, String> settings = new HashMap<>(SETTINGS);
            if (bucket.isPresent()) {
                settings.putAll(outages.settingsFor(bucket.get()));
            }
            settings.putAll(overrides);
            LOG.debug("Starting a run with {}", settings);
            run(settings, outages, history, errors);
        }
        errors.noteNew();
        return history;
    }

    private void run(Map<String, String> settings, BucketOutages outages, History history, LoggedErrors errors)
            throws IOException, InterruptedException {
        BackupDrill drill = new BackupDrill(directory.resolve("backups"), history, length);
        try (LocalCluster cluster = LocalCluster.startTemporary(directory, 3, settings, jvmOptions());
                Network network = new Network();
                Nemesis nemesis = new Nemesis(cluster, network, history, faults, seed)) {
            try (LoadRounds rounds = rounds(cluster, network, drill, history)) {
                nemesis.takeOver();
                rounds.startNext(out);
                bucket.ifPresent(_ -> outages.start());
                strike(nemesis, rounds, drill, history, errors);
                outages.stop();
                nemesis.awaitRecovery();
                rounds.finish();
                RecordedAudit.run(
                        cluster.nodes().stream().map(ClusterFile.Entry::url).toList(),
                        cluster.adminToken(),
                        history,
                        out);
                if (backsUp) {
                    restore(drill, settings, history);
                }
            } catch (IOException | RuntimeException stuck) {
                history.unexpected("the run could not go on: " + Throwables.getStackTraceAsString(stuck));
            }
        }
    }

    private LoadRounds rounds(LocalCluster cluster, Network network, BackupDrill drill, History history)
            throws IOException {
        List<Address> fronts = new ArrayList<>();
        for (ClusterFile.Entry node : cluster.nodes()) {
            fronts.add(new Address(
                    node.id(), network.front(node.id(), node.url()), network.front(node.id(), node.s3Url())));
        }
        return new LoadRounds(history, () -> new Clients(fronts, history, loads), (clients, round) -> {
            clients.prepare(cluster.adminToken(), round == 0 ? "" : "-" + round, seed + round);
            if (backsUp) {
                clients.alsoBackUp(drill, cluster.adminToken());
            }
        });
    }

    /** Nodes inherit the bucket's keys if those are in the environment, but not if they are in system properties. */
    private static List<String> jvmOptions() {
        List<String> options = new ArrayList<>(JVM_OPTIONS);
        System.getProperties().stringPropertyNames().stream()
                .filter(name -> name.startsWith("aws."))
                .forEach(name -> options.add("-D" + name + "=" + System.getProperty(name)));
        return options;
    }

    private void restore(BackupDrill drill, Map<String, String> settings, History history)
            throws IOException, InterruptedException {
        Path restored = Files.createDirectory(directory.resolve("restored"));
        try (LocalCluster cluster = LocalCluster.startTemporary(restored, 1, settings, jvmOptions())) {
            List<URI> urls = List.of(cluster.nodes().getFirst().url());
            try (Tallyhouse house = Tallyhouse.connect(urls)) {
                drill.restore(house, cluster.adminToken(), out);
            }
            RecordedAudit.run(urls, cluster.adminToken(), history, out);
        }
        // No fault excuses an error there.
        History unstruck = history.another();
        new LoggedErrors(restored, unstruck).noteNew();
        unstruck.all(Unexpected.class).forEach(error -> history.unexpected("the restored " + error.detail()));
    }

    static void report(Struck fault, long commits, PrintWriter out) {
        out.printf(
                Locale.ROOT,
                "%6.1f to %6.1f s  %-32s %,7d commits so far%n",
                fault.span().beginUs() / 1e6,
                fault.span().endUs() / 1e6,
                fault.fault(),
                commits);
    }

    private void strike(Nemesis nemesis, LoadRounds rounds, BackupDrill drill, History history, LoggedErrors errors)
            throws IOException, InterruptedException {
        long endUs = history.nowUs() + TimeUnit.MICROSECONDS.convert(length);
        long latestUs = endUs + TimeUnit.MICROSECONDS.convert(OVERTIME);
        while (history.nowUs() < endUs || (history.nowUs() < latestUs && needsMore(history, drill))) {
            if (rounds.isNextDue(endUs)) {
                nemesis.awaitRecovery();
                rounds.startNext(out);
            }
            Struck fault = nemesis.strike(new Progress(history, rounds.current().busyTables()));
            report(fault, history.all(Sent.class).count(), out);
            awaitAcknowledgement(history, fault.span());
            nemesis.recordMetrics();
            errors.noteNew();
        }
    }

    /** A run that has failed already needs no more. */
    private boolean needsMore(History history, BackupDrill drill) {
        List<String> lacking = new ArrayList<>();
        Coverage.shortfalls(history, loads).forEach(shortfall -> lacking.add(shortfall.evidence()));
        if (backsUp && !drill.hasBackup()) {
            lacking.add("a backup");
        }
        if (bucket.isPresent() && history.all(BucketCut.class).findAny().isEmpty()) {
            lacking.add("an outage of the bucket");
        }
        boolean more =
                !lacking.isEmpty() && history.all(Unexpected.class).findAny().isEmpty();
        if (more) {
            out.println("Going on, for lack of " + String.join("; ", lacking));
        }
        return more;
    }

    /** Faults that came faster than nodes can start would leave nothing to check. Recovery may still be under way. */
    private static void awaitAcknowledgement(History history, Span fault) throws InterruptedException {
        long latestUs = history.nowUs() + TimeUnit.MINUTES.toMicros(1);
        while (history.nowUs() < latestUs
                && history.all(Answered.class)
                                .filter(answer -> answer.status() == 200 && fault.isBefore(answer.span()))
                                .count()
                        < 50) {
            Thread.sleep(200);
        }
    }
}
