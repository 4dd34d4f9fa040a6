package io.tallyhouse.bench;

import static com.google.common.base.Preconditions.checkArgument;

import io.tallyhouse.bench.ingest.EventStreams;
import io.tallyhouse.bench.load.Latency;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.bench.load.WriterReport;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "ingest",
        sortOptions = false,
        description = {
            "Post JSON events to many tables, and time each post until its events are visible.",
            "By default 500,000 events/s go to 1,000 tables for 30 s. The rate is smaller under 27 cores."
        },
        footerHeading = "%nExample:%n",
        footer = "  tallyhouse bench ingest --json ingest.json")
final class IngestBench extends Benchmark {
    @Option(names = "--rate", paramLabel = "N", description = "Events a second (default: ${DEFAULT-VALUE}).")
    int rate = 50 * Workload.peakRateFor(CORES);

    @Option(names = "--events-per-post", paramLabel = "N", description = "(default: ${DEFAULT-VALUE})")
    int eventsPerPost = 500;

    @Option(names = "--tables", paramLabel = "N", description = "(default: ${DEFAULT-VALUE})")
    int tables = Workload.peakRateFor(CORES) / 10;

    @Option(names = "--seconds", paramLabel = "N", description = "The timed part (default: ${DEFAULT-VALUE}).")
    int seconds = 30;

    @Option(
            names = "--warm-up-seconds",
            paramLabel = "N",
            description = "The rate climbs for this long first (default: ${DEFAULT-VALUE}).")
    int warmUpSeconds = 20;

    @Option(names = "--seed", paramLabel = "N", description = "(default: ${DEFAULT-VALUE})")
    long seed = 1;

    record IngestReport(
            long offeredEventsPerSecond,
            long eventsPerSecond,
            Latency postToVisible,
            Map<String, Long> replies,
            List<String> problems)
            implements Report {
        @Override
        public boolean passed() {
            return problems.isEmpty();
        }

        @Override
        public void print(PrintWriter out) {
            WriterReport.line(
                    out,
                    "events/s",
                    String.format(Locale.ROOT, "%,d of %,d offered", eventsPerSecond, offeredEventsPerSecond));
            WriterReport.line(out, "to visible", postToVisible);
            WriterReport.line(out, "replies", replies);
            WriterReport.line(
                    out, "check", passed() ? "each table holds what was acknowledged" : "FAILED: " + problems);
        }
    }

    /** A post stands for a commit, and its events for a file's rows. */
    @Override
    Workload workload() {
        checkArgument(eventsPerPost > 0, "a post needs an event");
        int columns = EventStreams.COLUMNS;
        return new Workload(
                rate / eventsPerPost,
                seconds,
                warmUpSeconds,
                Math.ceilDiv(tables, 10),
                tables,
                0,
                columns,
                columns,
                1,
                0,
                eventsPerPost,
                0,
                86_400,
                seed);
    }

    @Override
    Report run(Target target, Workload workload) {
        EventStreams streams = new EventStreams(target, workload);
        List<EventStreams.Post> timed = streams.run();
        long lastNanos =
                timed.stream().mapToLong(EventStreams.Post::answeredNanos).max().orElse(0);
        long events = timed.stream().filter(post -> post.reply().isSuccess()).count() * eventsPerPost;
        return new IngestReport(
                (long) timed.size() * eventsPerPost / seconds,
                Math.round(events * 1e9 / (Math.max(lastNanos, workload.endNanos()) - workload.warmUpNanos())),
                Latency.of(timed.stream()
                        .mapToLong(post -> post.reply().isSuccess() ? post.answeredNanos() - post.dueNanos() : -1)),
                timed.stream()
                        .collect(Collectors.groupingBy(post -> post.reply().kind(), Collectors.counting())),
                streams.check());
    }
}
