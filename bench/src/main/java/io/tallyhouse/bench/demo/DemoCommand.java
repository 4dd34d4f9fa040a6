package io.tallyhouse.bench.demo;

import com.google.errorprone.annotations.FormatMethod;
import io.tallyhouse.bench.load.ScratchCluster;
import io.tallyhouse.client.Admin;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.model.Futures;
import io.tallyhouse.node.Subcommand;
import io.tallyhouse.node.local.ClusterFile;
import io.tallyhouse.node.local.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "demo",
        description =
                "Start three nodes, stream events from three tenants while one node is killed, and check every row.",
        footerHeading = "%nExample:%n",
        footer = "  tallyhouse demo")
public final class DemoCommand implements Subcommand {
    private static final List<String> TENANTS = List.of("acme", "globex", "initech");
    private static final int COMMITS_BEFORE_KILL = 40;
    private static final int COMMITS = 100;
    /** These nodes live for seconds, so the optimizing compiler would only take cores from them. */
    private static final List<String> JVM_OPTIONS = List.of("-XX:TieredStopAtLevel=1", "-Xms64m", "-Xmx768m");

    @Spec
    CommandSpec spec;

    @Option(
            names = "--scratch",
            paramLabel = "D",
            description = "Where the nodes keep their data meanwhile (default: ${DEFAULT-VALUE}).")
    Path scratch = Path.of(System.getProperty("java.io.tmpdir"));

    @Override
    public Integer call() throws IOException, InterruptedException {
        say("Starting three nodes, each a process with a directory of its own...");
        boolean passed;
        try (ScratchCluster cluster = ScratchCluster.start(scratch, 3, Map.of(), JVM_OPTIONS);
                Tallyhouse house = Tallyhouse.connect(cluster.urls())) {
            passed = run(cluster.nodes(), house);
        }
        say(passed ? "%nAll checks passed. The nodes are stopped and their data is deleted." : "%nA check FAILED.");
        return passed ? 0 : 1;
    }

    private boolean run(LocalCluster cluster, Tallyhouse house) {
        Admin admin = house.admin(cluster.adminToken());
        List<Customer> customers = TENANTS.stream()
                .map(name -> new Customer(house, admin.createTenant(name)))
                .toList();
        say("Created the tenants %s, each with a token and a table %s.", String.join(", ", TENANTS), Customer.TABLE);

        say("Each uploads and commits %d Parquet files of %d events...", COMMITS, Customer.ROWS_PER_COMMIT);
        CompletableFuture<Void> underWay = new CompletableFuture<>();
        AtomicInteger commits = new AtomicInteger();
        Runnable count = () -> {
            if (commits.incrementAndGet() == COMMITS_BEFORE_KILL * customers.size()) {
                underWay.complete(null);
            }
        };
        CompletableFuture<Void> streams = CompletableFuture.allOf(customers.stream()
                .map(customer ->
                        CompletableFuture.runAsync(() -> customer.stream(COMMITS, count), Thread::startVirtualThread))
                .toArray(CompletableFuture<?>[]::new));
        Futures.await(CompletableFuture.anyOf(underWay, streams));
        URI leader = customers.getFirst().leader();
        ClusterFile.Entry victim = cluster.nodes().stream()
                .filter(node -> node.url().equals(leader))
                .findAny()
                .orElseThrow();
        cluster.process(victim.id()).orElseThrow().destroyForcibly();
        say("kill -9 %s, which leads %s's table, in mid-stream...", victim.id(), TENANTS.getFirst());
        Futures.await(streams);

        say("Reading each table back through a node that did not take its last commit:%n");
        say("%-8s %7s %6s %6s  %-6s %-13s %s", "tenant", "commits", "rows", "via", "check", "busiest page", "revenue");
        boolean passed = true;
        for (Customer customer : customers) {
            passed &= readBack(
                    customer,
                    cluster.nodes().stream()
                            .filter(node -> !node.equals(victim) && !node.url().equals(customer.leader()))
                            .findFirst()
                            .orElseThrow());
        }
        say("%nCheck: the rows read are exactly those written, and no two commits share a snapshot id.");
        boolean isolated = customers.getFirst().isKeptOutOf(house, customers.getLast());
        say(
                "%s's token %s %s's table.",
                TENANTS.getFirst(), isolated ? "is refused for" : "REACHES", TENANTS.getLast());

        say("%n%-16s %7s %7s %7s", "ms", "median", "p90", "max");
        sayTimes("write and upload", customers.stream().flatMap(customer -> customer.uploadNanos().stream()));
        sayTimes("commit", customers.stream().flatMap(customer -> customer.commitNanos().stream()));
        say("These include cold code and the failover. `./tallyhouse bench commit` measures properly.");
        return passed && isolated;
    }

    private boolean readBack(Customer customer, ClusterFile.Entry node) {
        try (Tallyhouse elsewhere = Tallyhouse.connect(List.of(node.url()))) {
            Customer.Findings found = customer.readBack(elsewhere);
            say(
                    "%-8s %7d %6d %6s  %-6s %-13s %.2f",
                    customer.name(),
                    found.commits(),
                    found.rows(),
                    node.id(),
                    found.exact() ? "ok" : "FAILED",
                    found.busiestPage(),
                    found.revenue());
            return found.exact();
        }
    }

    private void sayTimes(String step, Stream<Long> nanos) {
        double[] ms = nanos.mapToDouble(time -> time / 1e6).sorted().toArray();
        say("%-16s %7.1f %7.1f %7.1f", step, ms[ms.length / 2], ms[ms.length * 9 / 10], ms[ms.length - 1]);
    }

    @FormatMethod
    private void say(String format, Object... values) {
        spec.commandLine().getOut().println(String.format(Locale.ROOT, format, values));
    }
}
