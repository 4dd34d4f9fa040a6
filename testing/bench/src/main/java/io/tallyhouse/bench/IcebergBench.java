package io.tallyhouse.bench;

import com.google.common.base.Preconditions;
import io.tallyhouse.bench.iceberg.Children;
import io.tallyhouse.bench.iceberg.Contest;
import io.tallyhouse.bench.iceberg.Contestant;
import io.tallyhouse.bench.iceberg.ContestantFigures;
import io.tallyhouse.bench.iceberg.Endpoints;
import io.tallyhouse.bench.iceberg.Postgres;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "iceberg",
        sortOptions = false,
        description = {
            "Time Iceberg's stock Java client against Tallyhouse, and against Iceberg's reference catalog on PostgreSQL.",
            "Each writer commits to its own table, as fast as it can. PostgreSQL's server must be installed."
        },
        footerHeading = "%nExamples:%n",
        footer = {
            "  tallyhouse bench iceberg --json iceberg.json",
            "  tallyhouse bench iceberg --only reference-raw --snapshots 10"
        })
final class IcebergBench extends Benchmark {
    @Option(names = "--writers", paramLabel = "N", description = "Writers, and tables (default: ${DEFAULT-VALUE}).")
    int writers = 64;

    @Option(
            names = "--snapshots",
            paramLabel = "N",
            split = ",",
            description = "Snapshots that each table keeps; a round for each (default: 10,1000).")
    List<Integer> depths = List.of(10, 1000);

    @Option(
            names = "--only",
            paramLabel = "WHO",
            split = ",",
            description = "Some of ${COMPLETION-CANDIDATES}, in this order (default: all).")
    List<Contestant> contestants = List.of(Contestant.values());

    @Option(names = "--seconds", paramLabel = "S", description = "A round's timed part (default: ${DEFAULT-VALUE}).")
    int seconds = 20;

    @Option(names = "--warm-up", paramLabel = "S", description = "Seconds before it (default: ${DEFAULT-VALUE}).")
    int warmUpSeconds = 20;

    @Option(
            names = "--reference-property",
            paramLabel = "KEY=VALUE",
            description = "A property for the reference catalog's tables.")
    Map<String, String> referenceProperties = new LinkedHashMap<>();

    @Option(names = "--postgres", paramLabel = "D", description = "The directory with initdb and postgres.")
    @Nullable
    Path postgresPrograms;

    record IcebergReport(String postgres, List<ContestantFigures> rounds) implements Report {
        @Override
        public boolean passed() {
            return rounds.stream().allMatch(round -> round.check().passed());
        }

        @Override
        public void print(PrintWriter out) {
            out.println(ContestantFigures.HEADING);
            rounds.forEach(out::println);
            rounds.stream()
                    .filter(round -> !round.check().passed())
                    .forEach(round -> out.println(round.contestant() + ": " + round.check()));
        }
    }

    /** The peer's metadata files would come near the limit on bytes. The others keep their defaults. */
    @Override
    Map<String, String> defaultSettings() {
        return Map.of("limit.bytes", "100000000000");
    }

    /** The loop is closed, so the rate here means nothing. */
    @Override
    Workload workload() {
        Preconditions.checkArgument(depths.stream().allMatch(depth -> depth > 0), "a table keeps at least 1 snapshot");
        Postgres.find(postgresPrograms);
        return new Workload(
                1,
                seconds,
                warmUpSeconds,
                1,
                writers,
                0,
                Contest.COLUMNS,
                Contest.COLUMNS,
                1,
                0,
                Contest.ROWS,
                0,
                1,
                0);
    }

    @Override
    Report run(Target target, Workload workload) throws InterruptedException {
        try (Children children = new Children(scratch)) {
            Postgres postgres = Postgres.find(postgresPrograms);
            Contest contest = new Contest(
                    writers,
                    warmUpSeconds,
                    seconds,
                    depths,
                    contestants,
                    Endpoints.ofTallyhouse(target),
                    Endpoints.ofReference(
                            target, children, postgres.start(children, writers), writers, referenceProperties));
            return new IcebergReport(postgres.version(children), contest.runIn(children));
        } catch (IOException failed) {
            throw new UncheckedIOException(failed.getMessage(), failed);
        }
    }
}
