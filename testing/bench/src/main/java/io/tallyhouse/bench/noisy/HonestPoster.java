package io.tallyhouse.bench.noisy;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tallyhouse.bench.http.Driver;
import io.tallyhouse.bench.load.Latency;
import io.tallyhouse.bench.load.RunClock;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.mixed.Slice;
import io.tallyhouse.model.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** An honest tenant that posts single events throughout, to the node that takes the backfills. */
public final class HonestPoster {
    public static final String KIND = "post-of-one-event";

    private static final long PERIOD_NANOS = 100_000_000;
    /** So many that none waits for its table's last batch. */
    private static final int TABLES = 8;

    private static final byte[] EVENT = "{\"at\":\"2020-01-01T12:00:00Z\",\"page\":\"/\"}".getBytes(US_ASCII);

    private final Offender tenant;
    private final Driver driver;
    private List<CompletableFuture<Long>> nanos = List.of();

    public HonestPoster(Target target) {
        tenant = Offender.create(target);
        driver = target.driver();
        IntStream.range(0, TABLES).forEach(table -> tenant.prepareEvents("t" + table, EVENT));
    }

    public void start(RunClock clock, long endNanos) {
        nanos = IntStream.range(0, Math.toIntExact(endNanos / PERIOD_NANOS))
                .mapToObj(post -> CompletableFuture.supplyAsync(
                        () -> tenant.post(driver, "t" + post % TABLES, EVENT).isSuccess()
                                ? clock.elapsedNanos() - post * PERIOD_NANOS
                                : -1,
                        clock.at(post * PERIOD_NANOS)))
                .toList();
    }

    public Latency latency(Slice slice) {
        return Latency.of(IntStream.range(0, nanos.size())
                .filter(post -> slice.has(post * PERIOD_NANOS, Slice.UNKNOWN_SHARD))
                .mapToLong(post -> Futures.await(nanos.get(post))));
    }
}
