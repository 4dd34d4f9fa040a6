package io.tallyhouse.tests.disks;

import static org.assertj.core.api.Assertions.fail;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Stopwatch;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import io.tallyhouse.tests.client.CommandRun;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Starts one case's nodes, asks each for everything that was acknowledged, and judges the answers. */
final class DiskTrial {
    /** Longer than nodes wait before they act on another's silence, so a wrong answer has had its chance. */
    private static final Duration REFUSING_FOR = Duration.ofSeconds(12);

    private static final Duration POLL = Duration.ofMillis(250);

    private interface Check {
        void run() throws InterruptedException;
    }

    private final TestCluster cluster;
    private final String name;
    private final Case struck;
    private final String token;
    private final Queue<String> record = new ConcurrentLinkedQueue<>();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final List<Future<?>> ofCatalog = new ArrayList<>();
    private final List<Future<?>> all = new ArrayList<>();

    DiskTrial(TestCluster cluster, String name, Case struck, String token) {
        this.cluster = cluster;
        this.name = name;
        this.struck = struck;
        this.token = token;
    }

    void run(Collection<AcknowledgedWrites> tables, AcknowledgedWrites dropped)
            throws IOException, InterruptedException {
        note(name);
        List<TestNode> alive = cluster.nodes().stream()
                .filter(node -> fateOf(node) != Fate.DEAD)
                .toList();
        try {
            for (TestNode node : alive) {
                node.start();
            }
            ask(alive, tables, dropped);
            alive.forEach(this::awaitStart);
            judge();
        } finally {
            threads.shutdownNow();
            threads.close();
            Files.write(recordFile(), record);
        }
    }

    private void ask(List<TestNode> alive, Collection<AcknowledgedWrites> tables, AcknowledgedWrites dropped) {
        List<NodeCaller> callers = alive.stream()
                .map(node -> new NodeCaller(node, token, this::note))
                .toList();
        callers.forEach(caller -> ofCatalog.add(begin(() -> dropped.checkDropped(caller))));
        for (AcknowledgedWrites table : tables) {
            Set<Long> issued = table.issuedIds();
            for (NodeCaller caller : callers) {
                ofCatalog.add(begin(() -> table.checkCommits(caller)));
                var _ = begin(() -> table.checkObjects(caller));
                var _ = begin(() -> table.checkWrittenOnce(caller));
                var _ = begin(() -> table.checkNewCommit(caller, issued));
            }
        }
    }

    private Future<?> begin(Check check) {
        Future<?> outcome = threads.submit(() -> {
            check.run();
            return null;
        });
        all.add(outcome);
        return outcome;
    }

    /** A node with an empty disk may be unable to open more than the port for its peers. */
    private void awaitStart(TestNode node) {
        if (fateOf(node) == Fate.EMPTY && struck.struck() == Case.Struck.DISK) {
            await().atMost(TestCluster.PATIENCE)
                    .ignoreExceptions()
                    .untilAsserted(() -> new Socket(node.url().getHost(), node.peerPort()).close());
        } else {
            node.awaitListening();
        }
    }

    private void judge() throws InterruptedException {
        Stopwatch waited = Stopwatch.createStarted();
        while (!served(all)) {
            if (waited.elapsed().compareTo(REFUSING_FOR) > 0 && mayRefuse() && saysWhy(status()) && !served(all)) {
                System.out.println("refuses: " + name);
                return;
            }
            if (waited.elapsed().compareTo(TestCluster.PATIENCE) > 0) {
                CommandRun status = status();
                fail(
                        "%s; see %s%n%s%s",
                        mayRefuse() ? "it refuses, and status does not say why" : "it must serve, and does not",
                        recordFile(),
                        status.out(),
                        status.err());
            }
            Thread.sleep(POLL);
        }
        System.out.println("serves: " + name);
    }

    private boolean mayRefuse() {
        return !struck.mustServe() && (served(ofCatalog) || !struck.sparesTheCatalog());
    }

    private boolean saysWhy(CommandRun status) {
        return status.exitCode() == 1
                && status.out().contains(struck.sparesTheCatalog() ? "store is stopped" : "stopped");
    }

    /** Fails at once on a wrong answer. */
    private boolean served(List<Future<?>> checks) {
        for (Future<?> check : checks) {
            if (check.state() == Future.State.FAILED) {
                fail("a wrong answer; see " + recordFile() + "\n" + check.exceptionNow(), check.exceptionNow());
            }
        }
        return checks.stream().allMatch(check -> check.state() == Future.State.SUCCESS);
    }

    private CommandRun status() {
        CommandRun status = CommandRun.of("status --dir", cluster.directory());
        note("status -> %d%n%s%s".formatted(status.exitCode(), status.out(), status.err()));
        return status;
    }

    private Fate fateOf(TestNode node) {
        return struck.fates().get(cluster.nodes().indexOf(node));
    }

    private void note(String line) {
        record.add(Instant.now() + " " + line);
    }

    private Path recordFile() {
        return cluster.directory().resolve(name.replaceAll("\\W+", "-") + ".record");
    }
}
