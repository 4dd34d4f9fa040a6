package io.tallyhouse.bench.mixed;

import io.tallyhouse.bench.http.Reply;
import io.tallyhouse.bench.load.Latency;
import io.tallyhouse.bench.load.Ledger;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;

/** The times, misses and wrong answers of all requests but the native writers'. */
final class Tally {
    private record Time(long dueNanos, int shard, long nanos) {}

    private final Map<RequestKind, Queue<Time>> nanos = new ConcurrentHashMap<>();
    private final Map<String, Ledger.Trouble> misses = new ConcurrentHashMap<>();
    private final Queue<String> problems = new ConcurrentLinkedQueue<>();

    private final AtomicReference<LoadSizes> loadSizes = new AtomicReference<>(new LoadSizes(0, 0, 0, 0));

    /** A negative time is a miss. */
    void record(RequestKind kind, long dueNanos, int shard, long timeNanos) {
        timesOf(kind).add(new Time(dueNanos, shard, timeNanos));
    }

    void countMiss(RequestKind kind, Reply reply) {
        misses.merge(kind.key() + ": " + reply.kind(), new Ledger.Trouble(1, reply.text()), Ledger.Trouble::plus);
    }

    void sawLoad(LoadSizes size) {
        loadSizes.accumulateAndGet(size, LoadSizes::plus);
    }

    LoadSizes loadSizes() {
        return Objects.requireNonNull(loadSizes.get());
    }

    void wrong(String problem) {
        problems.add(problem);
    }

    Latency latency(RequestKind kind, Slice slice) {
        return Latency.of(timesOf(kind).stream()
                .filter(time -> slice.has(time.dueNanos(), time.shard()))
                .mapToLong(Time::nanos));
    }

    Map<String, Ledger.Trouble> misses() {
        return new TreeMap<>(misses);
    }

    List<String> problems() {
        return List.copyOf(problems);
    }

    private Queue<Time> timesOf(RequestKind kind) {
        return nanos.computeIfAbsent(kind, _ -> new ConcurrentLinkedQueue<>());
    }
}
