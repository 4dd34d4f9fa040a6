package io.tallyhouse.bench.demo;

import com.google.errorprone.annotations.FormatMethod;
import io.tallyhouse.bench.load.ScratchCluster;
import io.tallyhouse.cli.Subcommand;
import io.tallyhouse.cli.local.LocalCluster;
import io.tallyhouse.client.Admin;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.model.Futures;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "demo",
        description =
                "Start three nodes, stream three tenants' events, run SQL models over them, and kill a node meanwhile.",
        footerHeading = "%nExample:%n",
        footer = "  tallyhouse demo")
public final class DemoCommand implements Subcommand {
    private static final List<String> TENANTS = List.of("acme", "globex", "initech");
    private static final Duration STREAMING_AFTER_KILL = Duration.ofSeconds(4);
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

    private boolean run(LocalCluster cluster, Tallyhouse house) throws InterruptedException {
        Admin admin = house.admin(cluster.adminToken());
        List<Customer> customers = TENANTS.stream()
                .map(name -> new Customer(house, admin.createTenant(name)))
                .toList();
        say("%s post their shops' events as JSON. The first post makes the table.", String.join(", ", TENANTS));
        customers.forEach(Customer::post);
        AtomicBoolean streaming = new AtomicBoolean(true);
        List<CompletableFuture<Void>> streams = customers.stream()
                .map(customer ->
                        CompletableFuture.runAsync(() -> customer.stream(streaming::get), Thread::startVirtualThread))
                .toList();
        boolean passed;
        try {
            say("While they stream, each builds a funnel and a retention table in SQL:%n%n%s;", DemoModels.FUNNEL);
            passed = runModels(customers);
            String victim = cluster.nodes().getFirst().id();
            say("%nkill -9 %s, and the same again while they stream on:", victim);
            cluster.process(victim).orElseThrow().destroyForcibly();
            Thread.sleep(STREAMING_AFTER_KILL);
            passed &= runModels(customers);
        } finally {
            streaming.set(false);
        }
        streams.forEach(Futures::await);
        say(
                "%nThe streams have ended, with %,d events:",
                customers.stream().mapToLong(Customer::events).sum());
        passed &= runModels(customers);
        say("%nCheck: each model's counts are those of whole posts, and miss none acknowledged before it began.");
        boolean isolated = customers.getFirst().isKeptOutOf(house, customers.getLast());
        say(
                "%s's token %s %s's table.",
                TENANTS.getFirst(), isolated ? "is refused for" : "REACHES", TENANTS.getLast());
        sayLatency(customers);
        return passed && isolated;
    }

    private boolean runModels(List<Customer> customers) {
        List<CompletableFuture<Customer.Findings>> running = customers.stream()
                .map(customer -> CompletableFuture.supplyAsync(customer::runModels, Thread::startVirtualThread))
                .toList();
        say(
                "%n%-8s %7s %7s %7s %8s   %-19s %6s  %s",
                "tenant", "visit", "sign-up", "cart", "purchase", "back in week 1 2 3", "s", "check");
        boolean exact = true;
        for (int index = 0; index < customers.size(); index++) {
            Customer.Findings found = Futures.await(running.get(index));
            List<Long> funnel = found.funnel();
            String retention = found.retention().stream()
                    .skip(1)
                    .map(users -> 100 * users / found.retention().getFirst() + "%")
                    .collect(Collectors.joining("  "));
            say(
                    "%-8s %7d %7d %7d %8d   %-19s %6.1f  %s",
                    customers.get(index).name(),
                    funnel.get(0),
                    funnel.get(1),
                    funnel.get(2),
                    funnel.get(3),
                    retention,
                    found.time().toMillis() / 1000.0,
                    found.exact() ? "ok" : "FAILED");
            exact &= found.exact();
        }
        return exact;
    }

    private void sayLatency(List<Customer> customers) {
        double[] ms = customers.stream()
                .flatMap(customer -> customer.postNanos().stream())
                .mapToDouble(nanos -> nanos / 1e6)
                .sorted()
                .toArray();
        say("%nCommit latency of %d posts, from sending JSON to its Parquet being committed on a majority:", ms.length);
        say("median %.1f ms, p90 %.1f ms, max %.1f ms", ms[ms.length / 2], ms[ms.length * 9 / 10], ms[ms.length - 1]);
        say("That includes cold code and the failover. `./tallyhouse bench commit` measures the commit alone.");
    }

    @FormatMethod
    private void say(String format, Object... values) {
        spec.commandLine().getOut().println(String.format(Locale.ROOT, format, values));
    }
}
