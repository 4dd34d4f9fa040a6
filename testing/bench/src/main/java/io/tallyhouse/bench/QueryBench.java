package io.tallyhouse.bench;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.bench.load.WriterReport;
import io.tallyhouse.bench.query.DataSet;
import io.tallyhouse.bench.query.LargeResult;
import io.tallyhouse.bench.query.PlainDuck;
import io.tallyhouse.bench.query.ProductEvents;
import io.tallyhouse.bench.query.Race;
import io.tallyhouse.bench.query.SmallQueries;
import io.tallyhouse.bench.query.Tpch;
import io.tallyhouse.client.Queries;
import io.tallyhouse.client.Tenant;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.Namespace;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "query",
        sortOptions = false,
        description = {
            "Run SQL through the query routes, and in plain DuckDB on the same Parquet files.",
            "For tables larger than the cache, give it a small one, as in --set sql.cache-bytes=16000000.",
            "Scale 10 takes about 20 GB of disk."
        },
        footerHeading = "%nExample:%n",
        footer = "  tallyhouse bench query --json query.json")
final class QueryBench extends Benchmark {
    /** About 100 MB a file, as compaction would leave them. */
    private static final double LINE_ITEM_FILES_PER_SCALE = 1.6;

    /** With the default number of events, the result takes 145 MiB. */
    private static final int EVENTS_PER_RESULT_ROW = 26;

    private static final int MODELS = 12;

    enum Case {
        TPCH,
        EVENTS,
        RESULT,
        SMALL,
        TENANTS,
        MODELS
    }

    @Option(
            names = "--cases",
            paramLabel = "CASE",
            split = ",",
            description =
                    "Some of: TPCH; EVENTS, which is product analytics; one large RESULT; SMALL queries; the same from many TENANTS at once; and the same beside twelve long MODELS (default: all).")
    Set<Case> cases = EnumSet.allOf(Case.class);

    @Option(
            names = "--events",
            paramLabel = "N",
            description = "Rows, of about 45 bytes each (default: ${DEFAULT-VALUE}).")
    long events = 30_000_000;

    @Option(names = "--tenants", paramLabel = "N", description = "(default: ${DEFAULT-VALUE})")
    int tenants = 50;

    @Option(
            names = "--clients",
            paramLabel = "N",
            description = "That send the tenants' queries (default: ${DEFAULT-VALUE}).")
    int clients = 8;

    @Option(
            names = "--crowd-seconds",
            paramLabel = "N",
            description = "For each kind of the tenants' queries (default: ${DEFAULT-VALUE}).")
    int crowdSeconds = 10;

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

    private record Loaded(Queries queries, long bytes) {}

    record Raced(long parquetBytes, List<Race.Times> queries) {
        void print(PrintWriter out, String name) {
            double plainMs = total(Race.Times::plainMs);
            line(out, name, "%,d MB", parquetBytes / 1_000_000);
            line(out, "plain", "%,.0f ms", plainMs);
            line(
                    out,
                    "warm",
                    "%,.0f ms, %.2f times plain",
                    total(Race.Times::warmMs),
                    total(Race.Times::warmMs) / plainMs);
            line(
                    out,
                    "cold",
                    "%,.0f ms, %.2f times plain; its first query %,.0f ms",
                    total(Race.Times::coldMs),
                    total(Race.Times::coldMs) / plainMs,
                    queries.getFirst().coldMs());
            WriterReport.line(
                    out,
                    "warm/plain",
                    queries.stream()
                            .map(each -> String.format(Locale.ROOT, "%.0f/%.0f", each.warmMs(), each.plainMs()))
                            .collect(Collectors.joining(" ")));
        }

        private double total(ToDoubleFunction<Race.Times> time) {
            return queries.stream().mapToDouble(time).sum();
        }
    }

    /** A case that was not run is null. */
    record QueryReport(
            double scale,
            int threads,
            @Nullable Raced tpch,
            @Nullable Raced events,
            LargeResult.@Nullable Times result,
            SmallQueries.@Nullable Times small,
            SmallQueries.@Nullable Crowd crowd,
            SmallQueries.@Nullable Times besideModels)
            implements Report {
        @Override
        public boolean passed() {
            return Stream.of(tpch, events)
                            .filter(Objects::nonNull)
                            .flatMap(raced -> raced.queries().stream())
                            .allMatch(Race.Times::sameAnswer)
                    && Stream.of(small, besideModels).filter(Objects::nonNull).allMatch(SmallQueries.Times::sameAnswers)
                    && (result == null || result.sameAnswer())
                    && (crowd == null || crowd.sameAnswers());
        }

        @Override
        public void print(PrintWriter out) {
            if (tpch != null) {
                tpch.print(out, "TPC-H");
            }
            if (events != null) {
                events.print(out, "events");
            }
            if (result != null) {
                line(
                        out,
                        "result",
                        "%,d rows in %,.0f ms, %.2f times plain; the first after %,.0f ms",
                        result.rows(),
                        result.ms(),
                        result.ms() / result.plainMs(),
                        result.firstRowsMs());
            }
            if (small != null) {
                WriterReport.line(out, "small", small.warm());
                line(out, "its first", "%.0f ms", small.firstMs());
            }
            if (crowd != null) {
                line(
                        out,
                        "tenants",
                        "%d, with %.1f new queries a second beside writers",
                        crowd.tenants(),
                        crowd.perSecond());
                WriterReport.line(out, "each", crowd.warm());
                line(
                        out,
                        "repeated",
                        "%.1f a second beside writers",
                        crowd.besideWriters().perSecond());
                WriterReport.line(out, "each", crowd.besideWriters().each());
                line(out, "unchanged", "%.1f a second", crowd.unchanged().perSecond());
                WriterReport.line(out, "each", crowd.unchanged().each());
                WriterReport.line(out, "their first", crowd.first());
            }
            if (besideModels != null) {
                WriterReport.line(out, "by models", besideModels.warm());
            }
            WriterReport.line(out, "check", passed() ? "every answer is plain DuckDB's" : "FAILED: an answer differs");
        }
    }

    @Override
    Workload workload() {
        checkArgument(
                scale > 0
                        && threads > 0
                        && rounds > 0
                        && smallQueries > 0
                        && events > 0
                        && tenants > 0
                        && clients > 0
                        && crowdSeconds > 0,
                "each number must be above zero");
        return new Workload(1, rounds, 0, 1, 1, 0, 16, 16, 1, 0, 1, 0, 86_400, 0);
    }

    @Override
    Map<String, String> defaultSettings() {
        // The busiest tenant sends more than one may by default.
        return Map.of("sql.threads", Integer.toString(threads), "limit.queries", "10000");
    }

    @Override
    Report run(Target target, Workload workload) {
        try (PlainDuck plain = new PlainDuck(threads)) {
            Path files = Files.createTempDirectory(scratch, "tpch-");
            try {
                return run(target, plain, files);
            } finally {
                MoreFiles.deleteRecursively(files, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException | SQLException problem) {
            throw new IllegalStateException("cannot run plain DuckDB on local files", problem);
        }
    }

    private Report run(Target target, PlainDuck plain, Path files) {
        SmallQueries small = new SmallQueries(plain);
        IntFunction<List<Tenant>> newTenants =
                count -> Stream.generate(target::createTenant).limit(count).toList();
        return new QueryReport(
                scale,
                threads,
                cases.contains(Case.TPCH)
                        ? race(target, plain, new Tpch(files, scale, (int)
                                Math.ceil(scale * LINE_ITEM_FILES_PER_SCALE)))
                        : null,
                cases.contains(Case.EVENTS) ? race(target, plain, new ProductEvents(files, events)) : null,
                cases.contains(Case.RESULT)
                        ? new LargeResult(
                                        load(target, plain, new ProductEvents(files, events / EVENTS_PER_RESULT_ROW))
                                                .queries(),
                                        plain)
                                .run(rounds)
                        : null,
                cases.contains(Case.SMALL) ? small.alone(target.createTenant(), smallQueries) : null,
                cases.contains(Case.TENANTS)
                        ? small.inACrowd(newTenants.apply(tenants), clients, Duration.ofSeconds(crowdSeconds))
                        : null,
                cases.contains(Case.MODELS)
                        ? small.besideModels(target.createTenant(), newTenants.apply(MODELS), smallQueries)
                        : null);
    }

    private Raced race(Target target, PlainDuck plain, DataSet data) {
        Loaded loaded = load(target, plain, data);
        return new Raced(
                loaded.bytes(), new Race(loaded.queries(), plain, target.progress()).run(data.questions(), rounds));
    }

    private static Loaded load(Target target, PlainDuck plain, DataSet data) {
        target.progress().println("Generating and loading the tables");
        data.generate();
        Tenant tenant = target.createTenant();
        Namespace namespace = Namespace.of("bench");
        tenant.createNamespace(namespace);
        long bytes = data.load(tenant, namespace);
        data.localViews().forEach(plain::run);
        return new Loaded(tenant.queries().in("bench"), bytes);
    }

    @FormatMethod
    private static void line(PrintWriter out, String name, @FormatString String format, Object... values) {
        WriterReport.line(out, name, new Formatter(Locale.ROOT).format(format, values));
    }
}
