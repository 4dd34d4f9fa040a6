package io.tallyhouse.admission;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tallyhouse.admission.proto.UsageReport;
import io.tallyhouse.runtime.Repeats;
import io.tallyhouse.transport.Service;
import io.tallyhouse.transport.Transport;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Admission's background work. Its threads are real ones, since it matters most when requests fill all the others. */
public final class AdmissionTimers implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(AdmissionTimers.class);
    private static final long TICK_MS = 20;
    private static final int MAX_UNREAD_REPORTS = 256;

    private final Admission admission;
    private final Semaphore unread = new Semaphore(MAX_UNREAD_REPORTS);

    // Ticks must not wait for reports. One pool with several threads would wake three of them for each tick.
    private final ScheduledExecutorService ticks = newThread("admission-tick");
    private final ScheduledExecutorService reports = newThread("admission-usage");

    public AdmissionTimers(Admission admission) {
        this.admission = admission;
        repeat(ticks, TICK_MS, admission::tick);
    }

    /**
     * Trades usage with the other nodes. A report that is lost only makes a limit lenient for a moment.
     *
     * @param backlogs for each tenant, how long its oldest maintenance has been due on the shards led here
     */
    public void trade(
            Transport transport, Supplier<Collection<String>> nodes, Supplier<Map<Integer, Duration>> backlogs) {
        Supplier<Collection<String>> peers = () -> nodes.get().stream()
                .filter(node -> !node.equals(transport.self()))
                .toList();
        admission.refusals().share(transport, peers);
        transport.onMessage(Service.USAGE, (node, report) -> {
            if (unread.tryAcquire()) {
                reports.execute(() -> hear(node, report));
            }
        });
        repeat(reports, Accounts.REPORT_PERIOD.toMillis(), () -> {
            UsageReport news = admission.accounts().settle(backlogs.get());
            if (news.getTenantsCount() > 0) {
                ByteString report = news.toByteString();
                peers.get().forEach(node -> transport.send(node, Service.USAGE, report));
            }
        });
    }

    @Override
    public void close() {
        ticks.shutdownNow();
        reports.shutdownNow();
    }

    private void hear(String node, ByteString report) {
        try {
            admission.accounts().hear(node, UsageReport.parseFrom(report));
        } catch (InvalidProtocolBufferException malformed) {
            LOG.warn("node {} sent a malformed usage report", node, malformed);
        } finally {
            unread.release();
        }
    }

    private static ScheduledExecutorService newThread(String name) {
        return new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().name(name).daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());
    }

    private static void repeat(ScheduledExecutorService timer, long intervalMs, Runnable job) {
        Repeats.from(Duration.ZERO, Duration.ofMillis(intervalMs), timer, "do admission's background work", job);
    }
}
