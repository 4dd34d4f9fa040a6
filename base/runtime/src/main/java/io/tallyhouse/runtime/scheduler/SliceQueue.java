package io.tallyhouse.runtime.scheduler;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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

    private final class Kind {
        final FairQueue<WorkLine, TimeSlice> lines = new FairQueue<>(credit);
        long used = level - credit;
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
        kindOf(slice.job.line).lines.add(slice.job.line, slice);
        size++;
    }

    /** @param onlyLight whether to pass over each kind whose next line has used as much as the busy ones */
    @Nullable
    TimeSlice poll(boolean onlyLight, Predicate<WorkLine> mayGo) {
        List<Kind> inTurn = kinds.values().stream()
                .filter(kind -> !kind.lines.isEmpty())
                .sorted(Comparator.comparingLong(kind -> kind.used))
                .toList();
        for (Kind kind : inTurn) {
            boolean isLight = isLight(kind) || kind.lines.leadOfNext() > 0;
            TimeSlice slice = isLight || !onlyLight ? kind.lines.poll(mayGo) : null;
            if (slice != null) {
                level = Math.max(level, inTurn.getFirst().used);
                size--;
                return slice;
            }
        }
        return null;
    }

    void charge(WorkLine line, long use) {
        Kind kind = kindOf(line);
        kind.used += line.kind().equals(WorkLine.SHARD_QUERY) ? use / QUERY_SHARES : use;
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
        return kinds.values().stream().anyMatch(other -> other.used > kind.used && !other.lines.isEmpty());
    }

    private Kind kindOf(WorkLine line) {
        Kind kind = kinds.computeIfAbsent(line.kind(), _ -> new Kind());
        kind.used = Math.max(level - credit, kind.used);
        return kind;
    }
}
