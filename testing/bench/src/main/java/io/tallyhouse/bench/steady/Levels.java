package io.tallyhouse.bench.steady;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import io.tallyhouse.bench.load.Metrics;
import io.tallyhouse.bench.load.RunClock;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.scale.Census;
import io.tallyhouse.client.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** Samples everything that must not grow for ever. */
public final class Levels {
    /** Steady growth from nothing would give 1.4 or more. */
    private static final double MAX_GROWTH = 1.2;

    private static final Map<String, ToDoubleFunction<Metrics>> QUANTITIES = ImmutableSortedMap.of(
            "snapshots", Metrics::snapshots,
            "live-files", metrics -> metrics.sum("tallyhouse_catalog_live_files"),
            "garbage-files", Metrics::garbageFiles,
            "catalog-bytes", metrics -> metrics.sum("replication_rows_bytes"),
            "store-bytes", metrics -> metrics.sum("store_object_bytes") + metrics.sum("store_pack_garbage_bytes"),
            "heap-bytes", metrics -> metrics.sum("jvm_gc_live_data_size_bytes"));

    public record Sample(long second, Map<String, Long> values, long mostFilesInAPartition) {}

    /** Means over the run's third and last quarters. A quantity that reads 0 was not measured, and is not level. */
    public record Trend(long thirdQuarter, long lastQuarter, boolean level) {
        @Override
        public String toString() {
            return String.format(
                    Locale.ROOT, "%,d, then %,d: %s", thirdQuarter, lastQuarter, level ? "level" : "NOT LEVEL");
        }
    }

    private final Target target;
    private final Table busiest;
    private final RunClock clock;
    private final List<Sample> samples = new ArrayList<>();

    public Levels(Target target, Table busiest, RunClock clock) {
        this.target = target;
        this.busiest = busiest;
        this.clock = clock;
    }

    public void sample() {
        Metrics metrics = target.metrics();
        Map<Object, Long> filesByDay = busiest.files().stream()
                .collect(Collectors.groupingBy(
                        listed -> listed.file().partition().get(0, Object.class), Collectors.counting()));
        Map<String, Long> values =
                new TreeMap<>(Maps.transformValues(QUANTITIES, quantity -> (long) quantity.applyAsDouble(metrics)));
        if (target.isOwn()) {
            // The write buffers' fixed size could hide a slow leak in the nodes' own figure.
            values.put("flushed-bytes", Census.rowBytesOnDisk(target.ownCluster()));
        }
        samples.add(new Sample(
                TimeUnit.NANOSECONDS.toSeconds(clock.elapsedNanos()),
                values,
                filesByDay.values().stream().max(Long::compare).orElse(0L)));
    }

    public List<Sample> samples() {
        return samples;
    }

    public static Map<String, Trend> trends(List<Sample> samples) {
        int quarter = samples.size() / 4;
        int end = samples.size();
        return new TreeMap<>(Maps.asMap(
                samples.isEmpty()
                        ? QUANTITIES.keySet()
                        : samples.getLast().values().keySet(),
                name -> {
                    long third = mean(samples.subList(end - 2 * quarter, end - quarter), name);
                    long last = mean(samples.subList(end - quarter, end), name);
                    return new Trend(third, last, last > 0 && last <= MAX_GROWTH * third);
                }));
    }

    private static long mean(List<Sample> samples, String name) {
        return Math.round(samples.stream()
                .mapToLong(sample -> sample.values().getOrDefault(name, 0L))
                .average()
                .orElse(0));
    }
}
