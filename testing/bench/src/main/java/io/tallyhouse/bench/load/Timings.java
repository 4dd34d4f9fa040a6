package io.tallyhouse.bench.load;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** One time for each commit of a plan. They are kept singly, so a report can slice them by time, tenant or table. */
public final class Timings {
    static final int STRETCH_SECONDS = 10;

    private static final long MISS = -1;
    private static final int WORST_WINDOWS = 5;

    /** The commits that were due in one second of the run. */
    public record Window(long second, Latency latency) {
        /** Those with the highest p99. */
        static List<Window> worst(List<Window> windows) {
            return windows.stream()
                    .sorted(Comparator.comparingDouble(
                            window -> -window.latency().p99Ms()))
                    .limit(WORST_WINDOWS)
                    .toList();
        }

        /** The ten consecutive seconds with the highest p99, under the first one's number. A shorter run is taken whole. */
        static Window worstStretch(List<Window> windows) {
            NavigableMap<Long, Latency> bySecond = new TreeMap<>();
            windows.forEach(window -> bySecond.put(window.second(), window.latency()));
            long lastStart = bySecond.isEmpty() ? 0 : Math.max(0, bySecond.lastKey() + 1 - STRETCH_SECONDS);
            return LongStream.rangeClosed(0, lastStart)
                    .mapToObj(start -> new Window(
                            start,
                            Latency.sum(bySecond.subMap(start, start + STRETCH_SECONDS)
                                    .values())))
                    .max(Comparator.comparing(
                            Window::latency,
                            Comparator.comparingDouble(Latency::p99Ms).thenComparingLong(Latency::misses)))
                    .orElseThrow();
        }

        static List<Window> plus(List<Window> some, List<Window> others) {
            return Stream.concat(some.stream(), others.stream())
                    .collect(Collectors.toMap(Window::second, Window::latency, Latency::plus, TreeMap::new))
                    .entrySet()
                    .stream()
                    .map(second -> new Window(second.getKey(), second.getValue()))
                    .toList();
        }
    }

    private final Plan plan;
    private final long[] nanos;

    public Timings(Plan plan) {
        this.plan = plan;
        this.nanos = new long[plan.commits()];
    }

    public void record(int commit, boolean succeeded, long intendedNanos) {
        nanos[commit] = succeeded ? System.nanoTime() - intendedNanos : MISS;
    }

    void add(int commit, long moreNanos) {
        nanos[commit] += moreNanos;
    }

    public Latency of(Predicate<Plan.Entry> which) {
        return summarise(IntStream.range(0, nanos.length).filter(index -> which.test(plan.commit(index))));
    }

    public Latency between(long fromNanos, long toNanos) {
        return of(commit -> commit.dueNanos() >= fromNanos && commit.dueNanos() < toNanos);
    }

    /** Negative for a miss. */
    public long nanos(int commit) {
        return nanos[commit];
    }

    /** On the run's clock. */
    long lastSuccessNanos() {
        return IntStream.range(0, nanos.length)
                .mapToLong(index -> plan.commit(index).dueNanos() + nanos[index])
                .max()
                .orElse(0);
    }

    /** How many were acknowledged between those moments of the run, if the times count from when they were due. */
    public long successesBetween(long fromNanos, long toNanos) {
        return IntStream.range(plan.history(), nanos.length)
                .filter(index -> nanos[index] != MISS)
                .mapToLong(index -> plan.commit(index).dueNanos() + nanos[index])
                .filter(at -> at >= fromNanos && at < toNanos)
                .count();
    }

    /** After the warm-up. */
    public Latency timed() {
        return between(plan.workload().warmUpNanos(), Long.MAX_VALUE);
    }

    /** Each second after the warm-up, counted from its end. */
    public List<Window> windows() {
        List<Window> windows = new ArrayList<>();
        for (int from = 0, to = 0; from < nanos.length; from = to) {
            while (to < nanos.length && second(to) == second(from)) {
                to++;
            }
            if (second(from) >= 0) {
                windows.add(new Window(second(from), summarise(IntStream.range(from, to))));
            }
        }
        return windows;
    }

    private long second(int commit) {
        return TimeUnit.NANOSECONDS.toSeconds(plan.commit(commit).dueNanos())
                - plan.workload().warmUpSeconds();
    }

    private Latency summarise(IntStream commits) {
        return Latency.of(commits.mapToLong(commit -> nanos[commit]));
    }
}
