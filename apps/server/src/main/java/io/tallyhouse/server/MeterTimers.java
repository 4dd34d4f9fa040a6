package io.tallyhouse.server;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.catalog.client.metering.ShardReports;
import io.tallyhouse.catalog.client.metering.SqlMeter;
import io.tallyhouse.runtime.Repeats;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;

/** Sends this node's reports of what tenants have used. */
final class MeterTimers implements AutoCloseable {
    private static final Duration LAST_REPORT_PATIENCE = Duration.ofSeconds(3);

    private final SqlMeter sql;
    private final ScheduledExecutorService timer = Executors.newScheduledThreadPool(
            2, Thread.ofVirtual().name("metering").factory());

    MeterTimers(ShardReports shards, SqlMeter sql, Duration period) {
        this.sql = sql;
        // Nodes that start together would otherwise report together.
        Duration first = Duration.ofMillis(ThreadLocalRandom.current().nextLong(period.toMillis()));
        Repeats.from(first, period, timer, "report the shards' use", shards::report);
        Repeats.from(first, period, timer, "report the use of SQL", sql::report);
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
