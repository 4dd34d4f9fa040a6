package io.tallyhouse.bench;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tallyhouse.bench.load.Latency;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.bench.load.WriterReport;
import io.tallyhouse.bench.query.PlainDuck;
import io.tallyhouse.bench.query.Race;
import io.tallyhouse.bench.query.SmallQueries;
import io.tallyhouse.bench.query.Tpch;
import io.tallyhouse.client.Tenant;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.apache.iceberg.catalog.Namespace;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "query",
        sortOptions = false,
        description = {
            "Run TPC-H through the query routes, and in plain DuckDB on the same Parquet files; then time a small query.",
            "Scale 10 takes about 20 GB of disk."
        },
        footerHeading = "%nExample:%n",
        footer = "  tallyhouse bench query --json query.json")
final class QueryBench extends Benchmark {
    /** About 100 MB a file, as compaction would leave them. */
    private static final double LINE_ITEM_FILES_PER_SCALE = 1.6;

    @Option(names = "--scale", paramLabel = "N", description = "TPC-H's scale factor (default: ${DEFAULT-VALUE}).")
    double scale = 10;

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "For a query, on both sides (default: ${DEFAULT-VALUE}).")
    int threads = Math.min(8, CORES);

    @Option(names = "--rounds", paramLabel = "N", description = "Timed runs of each query (default: ${DEFAULT-VALUE}).")
    int rounds = 3;

    @Option(names = "--small-queries", paramLabel = "N", description = "(default: ${DEFAULT-VALUE})")
    int smallQueries = 500;

    record QueryReport(double scale, int threads, long parquetBytes, List<Race.Times> queries, SmallQueries.Times small)
            implements Report {
        @Override
        public boolean passed() {
            return queries.stream().allMatch(Race.Times::sameAnswer) && small.sameAnswers();
        }

        @Override
        public void print(PrintWriter out) {
            double plainMs = total(Race.Times::plainMs);
            WriterReport.line(
                    out,
                    "TPC-H",
                    String.format(
                            Locale.ROOT, "scale %s, %,d MB, %d threads", scale, parquetBytes / 1_000_000, threads));
            WriterReport.line(out, "plain", String.format(Locale.ROOT, "%,.0f ms", plainMs));
            WriterReport.line(out, "warm", beside(total(Race.Times::warmMs), plainMs));
            WriterReport.line(
                    out,
                    "cold",
                    beside(total(Race.Times::coldMs), plainMs)
                            + String.format(
                                    Locale.ROOT,
                                    "; its first query %,.0f ms",
                                    queries.getFirst().coldMs()));
            WriterReport.line(
                    out,
                    "warm/plain",
                    queries.stream()
                            .map(each -> String.format(Locale.ROOT, "%.0f/%.0f", each.warmMs(), each.plainMs()))
                            .collect(Collectors.joining(" ")));
            Latency warm = small.warm();
            WriterReport.line(out, "small", warm);
            WriterReport.line(out, "its first", String.format(Locale.ROOT, "%.0f ms", small.firstMs()));
            WriterReport.line(out, "check", passed() ? "every answer is plain DuckDB's" : "FAILED: an answer differs");
        }

        private double total(ToDoubleFunction<Race.Times> time) {
            return queries.stream().mapToDouble(time).sum();
        }

        private static String beside(double ms, double plainMs) {
            return String.format(Locale.ROOT, "%,.0f ms, %.2f times plain", ms, ms / plainMs);
        }
    }

    @Override
    Workload workload() {
        checkArgument(scale > 0 && threads > 0 && rounds > 0 && smallQueries > 0, "each number must be above zero");
        return new Workload(1, rounds, 0, 1, 1, 0, 16, 16, 1, 0, 1, 0, 86_400, 0);
    }

    @Override
    Map<String, String> defaultSettings() {
        return Map.of("sql.threads", Integer.toString(threads));
    }

    @Override
    Report run(Target target, Workload workload) {
        try (PlainDuck plain = new PlainDuck(threads)) {
            Path files = Files.createTempDirectory(scratch, "tpch-");
            try {
                return run(target, plain, new Tpch(files, scale, (int) Math.ceil(scale * LINE_ITEM_FILES_PER_SCALE)));
            } finally {
                MoreFiles.deleteRecursively(files, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException | SQLException problem) {
            throw new IllegalStateException("cannot run plain DuckDB on local files", problem);
        }
    }

    private Report run(Target target, PlainDuck plain, Tpch tpch) {
        target.progress().println("Generating and loading the tables");
        tpch.generate();
        Tenant tenant = target.createTenant();
        Namespace namespace = Namespace.of("tpch");
        tenant.createNamespace(namespace);
        long bytes = tpch.load(tenant, namespace);
        tpch.localViews().forEach(plain::run);
        List<Race.Times> queries = new Race(tenant.queries().in("tpch"), plain, target.progress()).run(rounds);
        return new QueryReport(
                scale, threads, bytes, queries, SmallQueries.run(target.createTenant(), plain, smallQueries));
    }
}
