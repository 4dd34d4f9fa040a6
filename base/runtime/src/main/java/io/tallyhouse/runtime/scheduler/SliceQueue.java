package io.tallyhouse.runtime.scheduler;

import com.google.common.collect.EvictingQueue;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Slices that wait for their turn. Kinds of work take turns, and tenants take turns within a kind. So a
 * thousand tenants' engines leave listings as much as one tenant's would. Not thread-safe.
 */
final class SliceQueue {
    /** Queries work for every other kind, so they have the share of all those together. */
    private static final int QUERY_SHARES = 8;
    /** Each follows a load, and must keep up with the loads, or its reader would wait out a second backlog. */
    private static final int RENDERING_SHARES = 3;
    /** A writer waits for each, so they must not fall behind while upkeep and its queries fill the pool. */
    private static final int COMMIT_SHARES = 4;
    /** Each costs about as much as its load. If it fell far behind, the node would have forgotten what that load brought. */
    private static final int ENGINE_COMMIT_SHARES = 2;
    /** A kind that has used less than its share may then use this much at once, which is enough for a few large commits. */
    private static final long KIND_CREDIT_NANOS = 200_000_000;
    /** A kind with more waiting loses that credit, since it would spend it in every place at once. */
    private static final int FEW_SLICES = 4;

    /** So many of one kind in a second are a burst, and so many waiting are a backlog. */
    static final int BURST_JOBS = 128;

    private final class Kind {
        final FairQueue<WorkLine, TimeSlice> lines = new FairQueue<>(credit);
        final Queue<Long> arrivalsNanos = EvictingQueue.create(BURST_JOBS);
        long used = level - KIND_CREDIT_NANOS;
    }

    private final Map<String, Kind> kinds = new LinkedHashMap<>();
    private final long credit;
    /** What the kinds that keep the queue busy have used. */
    private long level;

    private int size;

    SliceQueue(long credit) {
        this.credit = credit;
    }

    int size() {
        return size;
    }

    boolean isEmpty() {
        return size == 0;
    }

    void add(TimeSlice slice) {
        Kind kind = kindOf(slice.job.line);
        kind.lines.add(slice.job.line, slice);
        kind.arrivalsNanos.add(slice.job.sinceNanos);
        size++;
    }

    /** @param onlyLight whether to pass over each kind whose next line has used as much as the busy ones */
    @Nullable
    TimeSlice poll(boolean onlyLight, Predicate<String> kindMayGo, Predicate<WorkLine> mayGo) {
        List<Map.Entry<String, Kind>> inTurn = new ArrayList<>(kinds.entrySet());
        inTurn.removeIf(named -> named.getValue().lines.isEmpty());
        inTurn.sort(Comparator.comparingLong(named -> named.getValue().used));
        for (Map.Entry<String, Kind> named : inTurn) {
            if (!kindMayGo.test(named.getKey())) {
                continue;
            }
            Kind kind = named.getValue();
            boolean isLight = isLight(kind) || kind.lines.leadOfNext() > 0;
            TimeSlice slice = isLight || !onlyLight ? kind.lines.poll(mayGo) : null;
            if (slice != null) {
                level = Math.max(level, inTurn.getFirst().getValue().used);
                size--;
                return slice;
            }
        }
        return null;
    }

    void charge(WorkLine line, long use) {
        Kind kind = kindOf(line);
        kind.used += switch (line.kind()) {
            case WorkLine.SHARD_QUERY -> use / QUERY_SHARES;
            case WorkLine.RENDERING -> use / RENDERING_SHARES;
            case WorkLine.ENGINE_COMMIT -> use / ENGINE_COMMIT_SHARES;
            case WorkLine.LARGE_COMMIT -> use / COMMIT_SHARES;
            default -> use;
        };
        kind.lines.charge(line, use);
    }

    void limitLead(WorkLine line, long most) {
        kindOf(line).lines.limitLead(line, most);
    }

    /** Whether the line's kind has used less than another that is waiting. */
    boolean isOfLightKind(WorkLine line) {
        return isLight(kindOf(line));
    }

    long leadOf(WorkLine line) {
        return kindOf(line).lines.leadOf(line);
    }

    @Nullable
    TimeSlice oldestOf(WorkLine line) {
        return kindOf(line).lines.oldestOf(line);
    }

    /** Whether the line's kind has a backlog, but no burst of it has come since that time. */
    boolean hasBacklogFromBefore(WorkLine line, long nanos) {
        Kind kind = kindOf(line);
        return kind.lines.size() >= BURST_JOBS && kind.arrivalsNanos.element() - nanos < 0;
    }

    int sizeOfKind(WorkLine line) {
        return kindOf(line).lines.size();
    }

    Stream<TimeSlice> newestOf(WorkLine line) {
        return kindOf(line).lines.newestOf(line);
    }

    int sizeOf(WorkLine line) {
        return kindOf(line).lines.sizeOf(line);
    }

    Set<Integer> tenantsWhoseOldest(Predicate<TimeSlice> test) {
        return kinds.values().stream()
                .flatMap(kind -> kind.lines.callersWhoseOldest(test).stream())
                .map(WorkLine::tenant)
                .collect(Collectors.toSet());
    }

    /** As {@link FairQueue#removeOldest}. */
    List<TimeSlice> removeOldest(Predicate<TimeSlice> test) {
        List<TimeSlice> removed = kinds.values().stream()
                .flatMap(kind -> kind.lines.removeOldest(test).stream())
                .toList();
        size -= removed.size();
        if (size == 0) {
            kinds.clear();
        }
        return removed;
    }

    private boolean isLight(Kind kind) {
        for (Kind other : kinds.values()) {
            if (other.used > kind.used && !other.lines.isEmpty()) {
                return true;
            }
        }
        return false;
    }

    private Kind kindOf(WorkLine line) {
        Kind kind = kinds.computeIfAbsent(line.kind(), _ -> new Kind());
        kind.used = Math.max(level - (kind.lines.size() < FEW_SLICES ? KIND_CREDIT_NANOS : credit), kind.used);
        return kind;
    }
}
