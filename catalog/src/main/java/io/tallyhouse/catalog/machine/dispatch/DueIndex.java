package io.tallyhouse.catalog.machine.dispatch;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.machine.retention.ChoreProgress;
import io.tallyhouse.catalog.machine.rows.Censuses;
import io.tallyhouse.catalog.machine.rows.DueNotices;
import io.tallyhouse.catalog.machine.rows.DueQueues;
import io.tallyhouse.catalog.machine.rows.ShardLevel;
import io.tallyhouse.catalog.protocol.TableQueues;
import io.tallyhouse.catalog.protocol.tables.Census;
import io.tallyhouse.catalog.protocol.tables.Queue;
import io.tallyhouse.catalog.protocol.tables.Survey;
import io.tallyhouse.catalog.protocol.tables.TableQuery;
import io.tallyhouse.catalog.protocol.tables.TableReply;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds what is due in a shard's {@link DueQueues}, at the cost of that alone. For each queue and tenant it remembers a
 * time before which there is no row, so it passes over the tenants that have nothing due and the tombstones of work
 * that is done. Only queries use it, so it cannot make replicas differ.
 */
public final class DueIndex {
    /** Counting a longer queue would cost more than it tells; the age goes on growing. */
    private static final int MAX_COUNTED = 2_000;

    private static final long BEHIND_MS = Duration.ofMinutes(1).toMillis();

    private final Map<Queue, NavigableMap<Integer, Long>> earliest = new EnumMap<>(Queue.class);
    private long noticesRead;
    /** A rebuild can take the rows back, and number other notices alike. Null until the queues have been read. */
    private @Nullable ByteString lastRebuild;

    public synchronized TableReply.Builder due(Rows rows, int shard, TableQuery.Due query, LogPosition now) {
        catchUp(rows, Censuses.read(rows));
        TableReply.Builder reply = TableReply.newBuilder();
        for (int tenant : tenantsDue(query.getQueue(), query.getAfterTenant(), now)) {
            int room = query.getLimit() - reply.getTablesCount();
            if (room <= 0) {
                break;
            }
            for (DueQueues.Entry entry : take(rows, query.getQueue(), tenant, room, now)) {
                reply.addTablesBuilder().setTenant(tenant).setShard(shard).setSerial(entry.serial());
            }
        }
        return reply;
    }

    public synchronized Survey survey(Rows rows, LogPosition now) {
        Census census = Censuses.read(rows);
        catchUp(rows, census);
        Survey.Builder survey = Survey.newBuilder().setCensus(census);
        TableQueues.ALL.forEach(queue -> survey(rows, queue, now, survey));
        long nextMs = earliest.values().stream()
                .flatMap(tenants -> tenants.values().stream())
                .reduce(Long.MAX_VALUE, Math::min);
        return survey.setCalmForMs(Math.max(0, nextMs - now.logTimeMs())).build();
    }

    /** Looks at every tenant's oldest, however many tables it has counted. */
    private void survey(Rows rows, Queue queue, LogPosition now, Survey.Builder survey) {
        Survey.Backlog.Builder backlog = Survey.Backlog.newBuilder().setQueue(queue);
        // Fewer commits are no help to a collector that is absent or cannot delete.
        boolean stopped = queue == Queue.COLLECT
                && ShardLevel.of(rows).has(Change.PAYABLE_ARREARS)
                && !ChoreProgress.COLLECTION.isRecent(key -> rows.get(key.bytes()), now);
        for (int tenant : tenantsDue(queue, 0, now)) {
            List<DueQueues.Entry> due = take(rows, queue, tenant, Math.max(1, MAX_COUNTED - backlog.getTables()), now);
            if (due.isEmpty()) {
                continue;
            }
            long waitMs = now.logTimeMs() - due.getFirst().dueMs();
            backlog.setTables(backlog.getTables() + due.size())
                    .setLongestWaitMs(Math.max(backlog.getLongestWaitMs(), waitMs));
            if ((queue == Queue.TIDY || queue == Queue.COLLECT)
                    && waitMs >= survey.getTenantWaitsMsOrDefault(tenant, BEHIND_MS)) {
                if (stopped) {
                    survey.setCollectionStopped(true);
                } else {
                    survey.putTenantWaitsMs(tenant, waitMs);
                }
            }
        }
        survey.addBacklogs(backlog);
    }

    /** Those that may have a table due, starting after one and wrapping around. */
    private List<Integer> tenantsDue(Queue queue, int afterTenant, LogPosition now) {
        NavigableMap<Integer, Long> tenants = earliest(queue);
        List<Integer> due = new ArrayList<>();
        for (Map.Entry<Integer, Long> tenant : Iterables.concat(
                tenants.tailMap(afterTenant, false).entrySet(),
                tenants.headMap(afterTenant, true).entrySet())) {
            if (DueQueues.isDue(tenant.getValue(), now)) {
                due.add(tenant.getKey());
            }
        }
        return due;
    }

    private List<DueQueues.Entry> take(Rows rows, Queue queue, int tenant, int limit, LogPosition now) {
        List<DueQueues.Entry> due = new ArrayList<>();
        long fromMs = Objects.requireNonNull(earliest(queue).get(tenant));
        try (Rows.Cursor cursor = DueQueues.scan(rows, queue, tenant, fromMs)) {
            if (cursor.valid()) {
                earliest(queue).put(tenant, DueQueues.entry(cursor).dueMs());
            } else {
                earliest(queue).remove(tenant);
            }
            while (cursor.valid() && DueQueues.isDue(DueQueues.entry(cursor).dueMs(), now)) {
                due.add(DueQueues.entry(cursor));
                if (due.size() == limit) {
                    break;
                }
                cursor.next();
            }
        }
        return due;
    }

    /** Queries overtake each other. One on older rows may raise a time too far, so the later notices are read again. */
    private void catchUp(Rows rows, Census census) {
        long notices = DueNotices.count(rows);
        if (!census.getIdFloor().equals(lastRebuild) || notices - noticesRead > DueNotices.KEPT) {
            lastRebuild = null;
            earliest.clear();
            TableQueues.ALL.forEach(queue -> earliest(queue).putAll(DueQueues.earliestByTenant(rows, queue)));
            lastRebuild = census.getIdFloor();
        } else {
            for (long number = noticesRead; number < notices; number++) {
                DueNotices.Notice notice = DueNotices.read(rows, number);
                earliest(notice.queue()).merge(notice.tenant(), notice.dueMs(), Math::min);
            }
        }
        noticesRead = notices;
    }

    private NavigableMap<Integer, Long> earliest(Queue queue) {
        return earliest.computeIfAbsent(queue, _ -> new TreeMap<>());
    }
}
