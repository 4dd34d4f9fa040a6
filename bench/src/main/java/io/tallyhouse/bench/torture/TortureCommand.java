package io.tallyhouse.bench.torture;

import com.google.common.base.Ascii;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tallyhouse.bench.torture.check.Checker;
import io.tallyhouse.bench.torture.check.Coverage;
import io.tallyhouse.bench.torture.check.Promise;
import io.tallyhouse.bench.torture.check.Violation;
import io.tallyhouse.bench.torture.fault.Fault;
import io.tallyhouse.bench.torture.history.History;
import io.tallyhouse.node.Subcommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "torture",
        description = "Strike three nodes with faults under load, record what clients see, and check each promise.",
        footerHeading = "%nExamples:%n",
        footer = {"  tallyhouse torture --seconds 300 --seed 7", "  tallyhouse torture --faults old_disk,partition"})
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
            description = "Some of ${COMPLETION-CANDIDATES} (default: all).")
    List<Fault> faults = new ArrayList<>();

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

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (record != null) {
            return judge(History.read(record)) ? 0 : 1;
        }
        PrintWriter out = spec.commandLine().getOut();
        Path directory = Files.createTempDirectory(Files.createDirectories(scratch), "torture-" + seed + "-");
        out.printf(Locale.ROOT, "Seed %d, in %s%n", seed, directory);
        List<Fault> chosen = faults.isEmpty() ? List.of(Fault.values()) : faults;
        boolean passed = judge(new Torture(directory, seed, Duration.ofSeconds(seconds), chosen, settings, out).run());
        if (passed && !keep) {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        } else {
            out.println("The record, the logs and the disks are in " + directory);
        }
        return passed ? 0 : 1;
    }

    private boolean judge(History history) {
        PrintWriter out = spec.commandLine().getOut();
        out.println();
        Coverage.of(history).forEach(count -> out.printf(Locale.ROOT, "%,9d  %s%n", count.done(), count.what()));
        out.println();
        List<Violation> violations = new ArrayList<>(Checker.violations(history));
        violations.addAll(Coverage.shortfalls(history));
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
