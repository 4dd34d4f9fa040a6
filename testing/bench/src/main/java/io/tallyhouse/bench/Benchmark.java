package io.tallyhouse.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import io.tallyhouse.bench.load.ScratchCluster;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.bench.scale.SavedCatalog;
import io.tallyhouse.cli.ClusterOptions;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.runtime.Scheduling;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** What all benchmarks share: the cluster to run on, and the report's way out. Exits with 1 if a check fails. */
abstract class Benchmark implements Callable<Integer> {
    static final int CORES = Runtime.getRuntime().availableProcessors();

    private static final long GENERATOR_HEAP_BYTES = 4L << 30;

    /** Written as JSON, and summed up for the terminal. */
    interface Report {
        boolean passed();

        void print(PrintWriter out);
    }

    @Spec
    CommandSpec spec;

    @Option(names = "--json", paramLabel = "F", description = "Write the full report here.")
    @Nullable
    Path jsonFile;

    @Option(names = "--nodes", paramLabel = "N", description = "The size of its own cluster (default: 3).")
    int nodes = 3;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting for its own cluster.")
    Map<String, String> settings = new LinkedHashMap<>();

    @Option(
            names = "--scratch",
            paramLabel = "D",
            description = "Where its own cluster keeps its data meanwhile (default: ${DEFAULT-VALUE}).")
    Path scratch = Path.of(System.getProperty("java.io.tmpdir"));

    @Mixin
    ClusterOptions given;

    /** Checks the options, before a cluster is started for nothing. */
    abstract Workload workload();

    abstract Report run(Target target, Workload workload) throws InterruptedException;

    /** For its own cluster, under those of {@code --set}. */
    Map<String, String> defaultSettings() {
        return Map.of();
    }

    /** For the nodes of its own cluster. */
    List<String> jvmOptions() {
        return List.of();
    }

    /** What its own cluster starts as a copy of. */
    Optional<SavedCatalog> savedCatalog() {
        return Optional.empty();
    }

    /** Of a benchmark whose load several generators can share. It must then be able to {@link #merge}. */
    Optional<PartOptions> parts() {
        return Optional.empty();
    }

    /** Takes each part's JSON report, of one run. */
    Report merge(List<JsonNode> reports) {
        throw new IllegalArgumentException("reports of 'bench " + spec.name() + "' cannot be merged");
    }

    static void write(ObjectNode heading, Report report, Path file) throws IOException {
        heading.put("passed", report.passed()).setAll(RestJson.MAPPER.<ObjectNode>valueToTree(report));
        Files.writeString(file, heading.toPrettyString() + "\n");
    }

    @Override
    public final Integer call() throws IOException, InterruptedException {
        Workload workload = workload();
        parts().ifPresent(parts -> parts.check(given.isNamed()));
        if (given.isNamed() && !settings.isEmpty()) {
            throw new ParameterException(spec.commandLine(), "--set is only for a benchmark's own cluster");
        }
        if (jsonFile != null
                && !Files.isWritable(
                        Objects.requireNonNull(jsonFile.toAbsolutePath().getParent()))) {
            throw new IOException("cannot write " + jsonFile);
        }
        // A generator that waits for a core would charge its own delay to the cluster.
        Scheduling.PROMPT.applyToThisThread();
        // Left alone, the collector fills a quarter of the machine's memory, which the nodes' page cache needs.
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .setVMOption(
                        "SoftMaxHeapSize",
                        Long.toString(Math.min(
                                GENERATOR_HEAP_BYTES, Runtime.getRuntime().maxMemory())));
        try (Target target = open()) {
            Report report = run(target, workload);
            report.print(spec.commandLine().getOut());
            if (jsonFile != null) {
                ObjectNode heading = RestJson.MAPPER.createObjectNode().put("benchmark", spec.name());
                heading.set("setup", setup(target));
                heading.set("workload", RestJson.MAPPER.valueToTree(workload));
                parts().ifPresent(parts -> heading.put("start-at", parts.startSecond)
                        .set("part", RestJson.MAPPER.valueToTree(parts.part())));
                write(heading, report, jsonFile);
            }
            return report.passed() ? 0 : 1;
        }
    }

    private Target open() throws IOException, InterruptedException {
        PrintWriter progress = spec.commandLine().getErr();
        if (given.isNamed()) {
            progress.printf("Using the cluster at %s%n", given.urls());
            return Target.given(given.urls(), given.trust(), given.adminToken(), progress);
        }
        return startCluster(savedCatalog());
    }

    final Target startCluster(Optional<SavedCatalog> saved) throws IOException, InterruptedException {
        PrintWriter progress = spec.commandLine().getErr();
        defaultSettings().forEach(settings::putIfAbsent);
        progress.printf("Starting %d nodes under %s%n", nodes, scratch);
        if (saved.isEmpty()) {
            return Target.own(ScratchCluster.start(scratch, nodes, settings, jvmOptions()), progress);
        }
        if (!saved.get().exists()) {
            // A cluster keeps its settings, and this run's --set must not reach later runs.
            saved.get().seed(_ -> ScratchCluster.start(scratch, nodes, defaultSettings(), jvmOptions()), progress);
        }
        return saved.get()
                .startCopy(
                        template -> ScratchCluster.start(scratch, nodes, settings, jvmOptions(), template), progress);
    }

    private ObjectNode setup(Target target) throws IOException {
        ObjectNode setup = RestJson.MAPPER
                .createObjectNode()
                .put("cores", CORES)
                .put(
                        "memory-bytes",
                        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                                .getTotalMemorySize())
                .put("java", Runtime.version().toString())
                .put("nodes", target.urls().size())
                .put("own-cluster", !given.isNamed());
        // On tmpfs a sync costs nothing, which a reader of the figures must know.
        return given.isNamed()
                ? setup
                : setup.put("file-system", Files.getFileStore(scratch).type())
                        .set("settings", RestJson.MAPPER.valueToTree(settings));
    }
}
