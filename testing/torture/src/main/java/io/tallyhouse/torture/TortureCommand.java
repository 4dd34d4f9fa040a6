package io.tallyhouse.torture;

import com.google.common.base.Ascii;
import com.google.common.collect.Sets;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tallyhouse.bench.faults.Monitor;
import io.tallyhouse.cli.ClusterOptions;
import io.tallyhouse.cli.Subcommand;
import io.tallyhouse.torture.check.Checker;
import io.tallyhouse.torture.check.Coverage;
import io.tallyhouse.torture.check.Promise;
import io.tallyhouse.torture.check.Violation;
import io.tallyhouse.torture.client.OptionalLoad;
import io.tallyhouse.torture.fault.Fault;
import io.tallyhouse.torture.history.History;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "torture",
        description = "Strike three nodes with faults under load, record what clients see, and check each promise.",
        footerHeading = "%nExamples:%n",
        footer = {
            "  tallyhouse torture --seconds 300 --seed 7",
            "  tallyhouse torture --faults old_disk,partition",
            "  tallyhouse torture --all --url http://10.0.0.1:8100,... --admin-token-file F"
        })
public final class TortureCommand implements Subcommand {
    private static final int SHOWN_VIOLATIONS = 5;
    private static final int SHOWN_CHARACTERS = 1_200;

    @Spec
    CommandSpec spec;

    @Option(
            names = "--seconds",
            paramLabel = "N",
            description = "How long new faults begin, at least (default: ${DEFAULT-VALUE}).")
    int seconds = 300;

    @Option(
            names = "--seed",
            paramLabel = "N",
            description = "Fixes the faults, but not the threads' timing (default: random).")
    long seed = new Random().nextInt(1_000_000);

    @Option(
            names = "--faults",
            split = ",",
            paramLabel = "F",
            description = "Some of ${COMPLETION-CANDIDATES} (default: those before CLOCK_STEP).")
    List<Fault> faults = new ArrayList<>();

    @Option(
            names = "--with",
            split = ",",
            paramLabel = "L",
            description = "More load: some of ${COMPLETION-CANDIDATES}.")
    Set<OptionalLoad> loads = EnumSet.noneOf(OptionalLoad.class);

    @Option(names = "--all", description = "Every load up to FILES, and every fault but REBUILD unless some are named.")
    boolean all;

    @Option(names = "--backups", description = "Also make backups throughout, and judge a restore of one.")
    boolean backsUp;

    @Option(
            names = "--bucket",
            paramLabel = "URL",
            description =
                    "Move large files to this bucket, http://127.0.0.1:PORT/NAME, and cut the nodes off from it at times.")
    @Nullable
    URI bucket;

    @Option(names = "--set", paramLabel = "key=value", description = "A setting for all nodes.")
    Map<String, String> settings = new HashMap<>();

    @Option(
            names = "--scratch",
            paramLabel = "D",
            description =
                    "Where the nodes' data, their logs and the record go; they are kept only after a failure (default: ${DEFAULT-VALUE}).")
    Path scratch = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(names = "--keep", description = "Keep them after a success too.")
    boolean keep;

    @Option(names = "--record", paramLabel = "F", description = "Run nothing, and judge this record.")
    @Nullable
    Path record;

    @Mixin
    ClusterOptions given;

    @Option(names = "--show-settings", description = "Run nothing, and print the settings that a given cluster needs.")
    boolean showSettings;

    @Option(
            names = "--until-whole",
            description = "Run nothing, and wait until a given cluster can afford to lose a disk.")
    boolean untilWhole;

    @Override
    public Integer call() throws IOException, InterruptedException {
        PrintWriter out = spec.commandLine().getOut();
        if (record != null) {
            return judge(History.read(record)) ? 0 : 1;
        }
        if (showSettings) {
            new TreeMap<>(Torture.SETTINGS).forEach((key, value) -> out.println(key + " = " + value));
            return 0;
        }
        if (untilWhole) {
            List<URI> urls = given.urls();
            try (Monitor monitor = new Monitor(given.adminToken())) {
                monitor.awaitRedundancy(() -> urls);
            }
            return 0;
        }
        if (seconds < 1) {
            throw new ParameterException(spec.commandLine(), "--seconds must be positive");
        }
        if (given.isGiven() && (backsUp || bucket != null || !faults.isEmpty() || !settings.isEmpty())) {
            throw new ParameterException(
                    spec.commandLine(), "--backups, --bucket, --faults and --set are only for torture's own cluster");
        }
        if (bucket != null && !bucket.toString().matches("http://127\\.0\\.0\\.1:\\d+/.+")) {
            throw new ParameterException(spec.commandLine(), "--bucket must have the form http://127.0.0.1:PORT/NAME");
        }
        Path directory = Files.createTempDirectory(Files.createDirectories(scratch), "torture-" + seed + "-");
        out.printf(Locale.ROOT, "Seed %d, in %s%n", seed, directory);
        History history = run(directory, out);
        history.write(directory.resolve("record.jsonl"), seed);
        boolean passed = judge(history);
        if (passed && !keep) {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        } else {
            out.println("The run's files are in " + directory);
        }
        return passed ? 0 : 1;
    }

    private History run(Path directory, PrintWriter out) throws IOException, InterruptedException {
        Duration length = Duration.ofSeconds(seconds);
        if (given.isGiven()) {
            return new Witness(given.urls(), given.adminToken(), seed, length, chosenLoads(), out).run();
        }
        List<Fault> unnamed = all ? Fault.usual() : Fault.basic();
        return new Torture(
                        directory,
                        seed,
                        length,
                        faults.isEmpty() ? unnamed : faults,
                        chosenLoads(),
                        backsUp,
                        Optional.ofNullable(bucket),
                        settings,
                        out)
                .run();
    }

    private Set<OptionalLoad> chosenLoads() {
        return all ? Sets.union(OptionalLoad.usual(), loads) : loads;
    }

    private boolean judge(History history) {
        PrintWriter out = spec.commandLine().getOut();
        out.println();
        Coverage.of(history, chosenLoads())
                .forEach(count -> out.printf(Locale.ROOT, "%,11d  %s%n", count.done(), count.what()));
        out.println();
        List<Violation> violations = new ArrayList<>(Checker.violations(history));
        violations.addAll(Coverage.shortfalls(history, chosenLoads()));
        for (Promise promise : Promise.values()) {
            List<Violation> own = violations.stream()
                    .filter(violation -> violation.promise() == promise)
                    .toList();
            out.printf(Locale.ROOT, "%-13s %s%n", own.isEmpty() ? "kept" : "BROKEN " + own.size(), promise.words());
            own.stream()
                    .limit(SHOWN_VIOLATIONS)
                    .forEach(violation ->
                            out.println("    " + Ascii.truncate(violation.evidence(), SHOWN_CHARACTERS, "...")));
        }
        return violations.isEmpty();
    }
}
