package io.tallyhouse.tests.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.bench.http.Driver;
import io.tallyhouse.bench.load.Parallel;
import io.tallyhouse.bench.load.Plan;
import io.tallyhouse.bench.load.RunClock;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.TimedRun;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.bench.load.WriterReport;
import io.tallyhouse.bench.load.Writers;
import io.tallyhouse.cli.Main;
import io.tallyhouse.client.Commit;
import io.tallyhouse.client.FileListing;
import io.tallyhouse.client.Pin;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.client.http.Trust;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Tag("own-cores-6") // Generators must be ready by a time on the clock.
class BenchIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(3);

    private static final PrintWriter QUIET = new PrintWriter(new StringWriter());

    @Test
    void theQueryBenchmarkComparesEveryAnswer(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("report.json");

        CommandRun.of(
                        "bench query --events 100000 --tenants 3 --crowd-seconds 4"
                                + " --scale 0.01 --rounds 1 --small-queries 5 --threads 2 --dir",
                        CLUSTER.directory(),
                        "--json",
                        file)
                .lines();

        JsonNode report = RestJson.read(Files.readAllBytes(file));
        assertThat(report.path("passed").asBoolean()).isTrue();
        assertThat(report.at("/tpch/queries"))
                .hasSize(22)
                .allMatch(query -> query.path("warm-ms").asDouble() > 0);
        assertThat(report.at("/small/warm/count").asInt()).isEqualTo(5);
        assertThat(report.at("/events/queries")).isNotEmpty();
        assertThat(report.at("/result/rows").asLong()).isPositive();
        assertThat(report.at("/beside-models/warm/count").asInt()).isEqualTo(5);
        assertThat(report.at("/crowd/tenants").asInt()).isEqualTo(3);
        assertThat(report.at("/crowd/unchanged/per-second").asDouble()).isPositive();
    }

    @Test
    void theCommitBenchmarkReportsAndChecksOnAGivenCluster(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("report.json");

        CommandRun.of(
                        "bench commit --rate 50 --seconds 3 --warm-up 1 --tables 10 --files 2 --dir",
                        CLUSTER.directory(),
                        "--json",
                        file)
                .lines();

        JsonNode report = RestJson.read(Files.readAllBytes(file));
        assertThat(report.at("/commit/count").asLong()).isBetween(110L, 190L);
        assertThat(report.at("/commit/p99-ms").asDouble()).isPositive();
        assertThat(report.at("/upload/latency/p50-ms").asDouble()).isPositive();
        assertThat(report.at("/upload/live").asBoolean()).isTrue();
        assertThat(report.at("/write/p50-ms").asDouble())
                .isGreaterThan(report.at("/commit/p50-ms").asDouble())
                .isGreaterThan(report.at("/upload/latency/p50-ms").asDouble());
        assertThat(report.at("/usage/nodes").asInt()).isEqualTo(3);
        assertThat(report.at("/usage/packets").asLong()).isGreaterThan(300);
        assertThat(report.at("/usage/log-syncs").asLong()).isPositive();
        assertThat(report.at("/floor/round-trip/p50-ms").asDouble()).isStrictlyBetween(0.0, 30_000.0);
        assertThat(report.at("/floor/sync/count").asLong()).isPositive();
        assertThat(report.at("/server-cpu-micros-per-commit").asLong()).isPositive();
        assertThat(report.at("/check/acknowledged").asLong()).isGreaterThan(110);
        assertThat(report.at("/check/passed").asBoolean()).isTrue();
    }

    @Test
    void theCommitBenchmarkCanWriteInOneCall(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("report.json");
        String load = "bench commit --one-call --rate 50 --seconds 2 --warm-up 0 --tables 4 --dir";

        CommandRun.of(load, CLUSTER.directory(), "--json", file).lines();

        JsonNode report = RestJson.read(Files.readAllBytes(file));
        assertThat(report.at("/upload/latency/count").asLong(-1)).isZero();
        assertThat(report.at("/check/acknowledged").asLong()).isGreaterThan(50);
        assertThat(report.at("/check/passed").asBoolean()).isTrue();
    }

    @Test
    void generatorsShareALoadAndTheirReportsMerge(@TempDir Path directory) throws Exception {
        String load = "bench commit --rate 40 --seconds 2 --warm-up 1 --tables 4 --tenants 2 --start-at "
                + Instant.now().plusSeconds(10).getEpochSecond();
        List<Path> files = List.of(directory.resolve("1.json"), directory.resolve("2.json"));
        Path merged = directory.resolve("whole.json");
        Parallel.forEach(
                "Parts",
                2,
                2,
                QUIET,
                index -> CommandRun.of(
                                load,
                                "--part",
                                (index + 1) + "/2",
                                "--dir",
                                CLUSTER.directory(),
                                "--json",
                                files.get(index))
                        .lines());

        CommandRun.of("bench merge", files.getLast(), files.getFirst(), "--json", merged)
                .lines();

        JsonNode first = RestJson.read(Files.readAllBytes(files.getFirst()));
        JsonNode whole = RestJson.read(Files.readAllBytes(merged));
        Plan plan = new Plan(RestJson.as(Workload.class, whole.path("workload")));
        assertThat(whole.at("/commit/count").asInt()
                        + whole.at("/warm-up/count").asInt())
                .isEqualTo(plan.commits());
        assertThat(whole.at("/check/acknowledged").asInt())
                .isGreaterThan(first.at("/check/acknowledged").asInt());
        assertThat(whole.path("usage")).isEqualTo(first.path("usage"));
        assertThat(whole.path("server-cpu-micros-per-commit").asLong())
                .isLessThan(first.path("server-cpu-micros-per-commit").asLong());
        CommandRun.of("bench merge", files.getFirst()).failsWith(1, "each part is needed once");
        CommandRun.of("bench merge", files.getFirst(), files.getFirst()).failsWith(1, "each part is needed once");
        CommandRun.of(load, "--dir", CLUSTER.directory()).failsWith(1, "--start-at passed");
    }

    @Test
    void theEnvironmentNamesTheClusterAndOverloadLeavesDescriptorsToReportWith() throws Exception {
        // The generator starts with about 300 descriptors open, and each burst would take 400 connections more.
        String load = "bench commit --rate 400 --tick-ms 1000 --seconds 2 --warm-up 0 --tables 4 --no-live-uploads";
        ProcessBuilder builder = new ProcessBuilder(
                        "sh",
                        "-c",
                        "ulimit -n 600 && exec \"$0\" -Xmx512m -XX:TieredStopAtLevel=1 %s %s"
                                .formatted(Main.class.getName(), load),
                        ProcessHandle.current().info().command().orElseThrow())
                .redirectErrorStream(true);
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        builder.environment()
                .put("TALLYHOUSE_URL", CLUSTER.nodes().getFirst().url().toString());
        builder.environment().put("TALLYHOUSE_ADMIN_TOKEN", CLUSTER.adminToken());

        Process bench = builder.start();
        CompletableFuture<Integer> mostOpen =
                CompletableFuture.supplyAsync(() -> mostDescriptorsOf(bench), Thread::startVirtualThread);
        String output = new String(bench.getInputStream().readAllBytes(), UTF_8);

        assertThat(bench.waitFor()).as(output).isZero();
        assertThat(output).contains("the commit alone", "on 1 of 1 nodes").doesNotContain("Starting", "not sent");
        assertThat(mostOpen.get()).as("descriptors in use").isLessThan(540);
    }

    private static int mostDescriptorsOf(Process process) {
        int most = 0;
        while (process.isAlive()) {
            String[] open = Path.of("/proc", Long.toString(process.pid()), "fd")
                    .toFile()
                    .list();
            most = Math.max(most, open == null ? 0 : open.length);
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
        }
        return most;
    }

    @Test
    void theCheckNoticesALostCommitAndAStrayRow() throws Exception {
        try (Target target = target()) {
            TimedRun run = prepare(target, 1);
            run.measure(RunClock.startingSoon(run.plan().workload()));
            assertThat(run.check(0).problems()).isEmpty();
            Table table = run.fleet().tables().getFirst().table();
            FileListing before = table.files();

            table.commit(
                    Commit.delete(List.of(), List.of(before.paths().getFirst())).readAt(before.snapshotId()));
            assertThat(run.check(0).problems()).singleElement().asString().contains("is missing");

            table.restore(before.snapshotId());
            try (Pin pin = table.pin()) {
                table.append(Iterables.limit(pin.rows(), 1));
            }
            assertThat(run.check(0).problems()).singleElement().asString().contains("is there twice");
        }
    }

    @Test
    void aNodeThatHangsAndDiesShowsInTheMissesAndTheCheckStillHolds() throws Exception {
        try (Target target = target()) {
            TimedRun run = prepare(target, 8);
            TestNode leader = CLUSTER.leaderOf(run.fleet().tables().getFirst().table());
            RunClock clock = RunClock.startingSoon(run.plan().workload());
            var fault = Executors.newVirtualThreadPerTaskExecutor().submit(() -> {
                clock.awaitUnlessPast(TimeUnit.SECONDS.toNanos(2));
                leader.pause();
                Thread.sleep(Duration.ofSeconds(2));
                leader.kill();
                return null;
            });

            WriterReport report = run.measure(clock);
            fault.get();

            assertThat(report.commit().count()).isEqualTo(run.plan().commits());
            assertThat(report.misses()).containsKey("commit: no reply");
            assertThat(report.commit().p99Ms()).isGreaterThanOrEqualTo(Driver.PATIENCE.toMillis());
            assertThat(run.check(0).problems()).isEmpty();
        } finally {
            CLUSTER.restartAndSettle();
        }
    }

    private static Target target() {
        return Target.given(
                CLUSTER.nodes().stream().map(TestNode::url).toList(), Trust.standard(), CLUSTER.adminToken(), QUIET);
    }

    private static TimedRun prepare(Target target, int seconds) {
        Workload workload = new Workload(50, seconds, 0, 2, 4, 0.8, 10, 10, 1, 0, 4, 0, 86_400, 1);
        return TimedRun.prepare(
                target, workload, Map.of("compaction.enabled", "false"), new Writers.Style(false, false));
    }
}
