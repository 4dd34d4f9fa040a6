package io.tallyhouse.tests.random.subject;

import static java.util.stream.Collectors.joining;

import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/** Counts what a run did, so that it cannot pass by leaving things out. */
public final class StepCounts {
    private final Map<String, Long> counts = new ConcurrentSkipListMap<>();

    public void count(String what) {
        add(what, 1);
    }

    public void add(String what, long number) {
        counts.merge(what, number, Long::sum);
    }

    public long get(String what) {
        return counts.getOrDefault(what, 0L);
    }

    @Override
    public String toString() {
        return counts.entrySet().stream()
                .map(count -> "%,12d  %s".formatted(count.getValue(), count.getKey()))
                .collect(joining("\n"));
    }
}
