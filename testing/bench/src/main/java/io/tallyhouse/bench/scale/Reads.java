package io.tallyhouse.bench.scale;

import com.google.common.base.Preconditions;
import io.tallyhouse.bench.load.Fleet;
import io.tallyhouse.bench.load.Latency;
import io.tallyhouse.bench.load.RunClock;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.bench.load.WriterReport;
import io.tallyhouse.client.Pin;
import io.tallyhouse.client.Table;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.RequestException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/** Heads and pins of the busy tables, and listings of a small one, through the Java client and beside the commits. */
public record Reads(Fleet busy, Table listed) {
    /** It adds the table that it lists. */
    static final int TABLES = 1;

    /** Short enough that the client takes it in one request. */
    private static final Duration PIN_LEASE = Duration.ofSeconds(30);

    private static final int LISTED_FILES = 1000;
    private static final int COMMITS_PER_HEAD = 50;
    private static final int COMMITS_PER_PIN = 200;
    private static final int COMMITS_PER_LISTING = 1000;

    public record Result(Latency head, Latency pin, Latency listing) {
        void print(PrintWriter out) {
            WriterReport.line(out, "head", head);
            WriterReport.line(out, "pin", pin);
            WriterReport.line(out, "list 1,000", listing);
        }
    }

    public static Reads prepare(Growth growth, Fleet busy) {
        Seeder.History history = new Seeder.History(LISTED_FILES, 1, Duration.ofSeconds(3));
        return new Reads(busy, growth.addTable("listed", history).table());
    }

    public CompletableFuture<Result> beside(Workload commits, RunClock clock) {
        CompletableFuture<Latency> heads = time(commits, clock, COMMITS_PER_HEAD, this::head);
        CompletableFuture<Latency> pins = time(commits, clock, COMMITS_PER_PIN, this::pin);
        return time(commits, clock, COMMITS_PER_LISTING, this::list)
                .thenApply(listings -> new Result(Futures.await(heads), Futures.await(pins), listings));
    }

    /** An open loop, like the commits'. The read returns the time of its answer. */
    private static CompletableFuture<Latency> time(
            Workload commits, RunClock clock, int commitsPerRead, LongSupplier read) {
        long gapNanos = Duration.ofSeconds(commitsPerRead).toNanos() / commits.rate();
        List<CompletableFuture<Long>> times = LongStream.iterate(
                        commits.endNanos() - 1, dueNanos -> dueNanos > 0, dueNanos -> dueNanos - gapNanos)
                .mapToObj(dueNanos -> CompletableFuture.supplyAsync(
                        () -> timeOrMiss(read, clock.startNanos() + dueNanos), clock.at(dueNanos)))
                .toList();
        long timed = Math.ceilDiv(commits.endNanos() - commits.warmUpNanos(), gapNanos);
        return CompletableFuture.supplyAsync(
                () -> Latency.of(times.stream().limit(timed).mapToLong(Futures::await)), Thread::startVirtualThread);
    }

    private static long timeOrMiss(LongSupplier read, long dueNanos) {
        try {
            return read.getAsLong() - dueNanos;
        } catch (RequestException refused) {
            return -1;
        }
    }

    private long head() {
        var _ = anyBusyTable().head();
        return System.nanoTime();
    }

    private long pin() {
        try (Pin _ = anyBusyTable().pin(PIN_LEASE)) {
            return System.nanoTime();
        }
    }

    private long list() {
        Preconditions.checkState(listed.files().stream().count() == LISTED_FILES, "the listing is incomplete");
        return System.nanoTime();
    }

    private Table anyBusyTable() {
        return busy.tables()
                .get(ThreadLocalRandom.current().nextInt(busy.tables().size()))
                .table();
    }
}
