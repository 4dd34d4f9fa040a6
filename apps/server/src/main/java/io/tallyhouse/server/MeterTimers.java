package io.tallyhouse.server;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.catalog.client.metering.ShardReports;
import io.tallyhouse.catalog.client.metering.SqlMeter;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Sends this node's reports of what tenants have used. */
final class MeterTimers implements AutoCloseable {
    private static final Duration LAST_REPORT_PATIENCE = Duration.ofSeconds(3);

    private final SqlMeter sql;
    private final ScheduledExecutorService timer = Executors.newScheduledThreadPool(
            2, Thread.ofVirtual().name("metering").factory());

    @SuppressWarnings("FutureReturnValueIgnored") // A report logs its own failures.
    MeterTimers(ShardReports shards, SqlMeter sql, Duration period) {
        this.sql = sql;
        // Nodes that start together would otherwise report together.
        long firstMs = ThreadLocalRandom.current().nextLong(period.toMillis());
        timer.scheduleWithFixedDelay(shards::report, firstMs, period.toMillis(), TimeUnit.MILLISECONDS);
        timer.scheduleWithFixedDelay(sql::report, firstMs, period.toMillis(), TimeUnit.MILLISECONDS);
    }

    SqlMeter sql() {
        return sql;
    }

    /** Call it after the worker has stopped. Only its counts are in memory alone. */
    @Override
    public void close() {
        timer.shutdownNow();
        Uninterruptibles.joinUninterruptibly(Thread.startVirtualThread(sql::report), LAST_REPORT_PATIENCE);
    }
}
