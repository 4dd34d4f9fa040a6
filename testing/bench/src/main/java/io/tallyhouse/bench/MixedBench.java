package io.tallyhouse.bench;

import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.bench.mixed.Mix;
import io.tallyhouse.bench.mixed.MixedReport;
import io.tallyhouse.bench.mixed.MixedRun;
import io.tallyhouse.bench.scale.SavedCatalog;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.store.format.Report;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "mixed",
        sortOptions = false,
        description = {
            "Time each kind of request under the traffic of real tenants, then check every answer.",
            "Commits of all sizes run beside stock engines' appends, queries and DDL, which all scale with the rate. By default it runs for 30 s at 1,000 commits/s (less under 27 cores)."
        },
        footerHeading = "%nExamples:%n",
        footer = {
            "  tallyhouse bench mixed --json mixed.json",
            "  tallyhouse bench mixed --steady --catalog 1 --engines-together --rate 3000 --seconds 600",
            "  tallyhouse bench mixed --steady --rate 10000 --seconds 600 --part 1/3 --start-at T --url URL,URL,URL"
        })
final class MixedBench extends Benchmark {
    @Mixin
    MixOptions load = new MixOptions();

    @Option(
            names = "--burst",
            paramLabel = "N",
            description = "Once a minute, N more tables each get a stock engine's load and append within 4 s.")
    int burstTables;

    @Mixin
    PartOptions parts = new PartOptions();

    private record Result(@JsonValue MixedReport report) implements Report {
        @Override
        public boolean passed() {
            return report.check().passed();
        }

        @Override
        public void print(PrintWriter out) {
            report.print(out);
        }
    }

    @Override
    Workload workload() {
        load.steady.resolve(given.isNamed());
        return mix().workload();
    }

    /** Holds are not shortened: writers' credentials last no longer, and renewing them would be a load of its own. */
    @Override
    Map<String, String> defaultSettings() {
        return load.steady.settings();
    }

    @Override
    Optional<PartOptions> parts() {
        return Optional.of(parts);
    }

    @Override
    Report merge(List<JsonNode> reports) {
        return new Result(reports.stream()
                .map(report -> RestJson.as(MixedReport.class, report))
                .reduce(MixedReport::plus)
                .orElseThrow());
    }

    @Override
    Optional<SavedCatalog> savedCatalog() {
        return load.steady.savedCatalog(nodes);
    }

    @Override
    Report run(Target target, Workload workload) throws InterruptedException {
        MixedRun run = new MixedRun(
                target,
                mix(),
                parts.part(),
                load.steady.tableProperties(),
                busy -> load.steady.seed(target, scratch, busy));
        return new Result(run.measure(load.describe(mix(), given.isNamed()), parts.clock(workload)));
    }

    private Mix mix() {
        return load.mix(load.seconds, burstTables, parts.startSecond);
    }
}
