package io.tallyhouse.bench.noisy;

import io.tallyhouse.bench.http.Driver;
import io.tallyhouse.bench.http.Reply;
import io.tallyhouse.bench.load.Background;
import io.tallyhouse.bench.load.Latency;
import io.tallyhouse.runtime.Scheduling;
import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import javax.net.ssl.SSLContext;

/**
 * One stretch of misbehaviour, on connections of its own, and a count of what came of it. Real offenders have machines
 * of their own, so these do their network work at background priority.
 */
public final class Noise {
    /**
     * @param answers how often each kind of request got each answer
     * @param times of an honest neighbour's requests, from when they were due
     */
    public record Result(Map<String, Long> answers, Map<String, Latency> times) {}

    private final Map<String, Queue<Long>> nanos = new ConcurrentHashMap<>();
    private final Background threads = new Background();
    private final Map<String, LongAdder> counts = new ConcurrentHashMap<>();
    private final Map<Offence, Driver> drivers = new ConcurrentHashMap<>();
    private final SSLContext trust;
    private volatile boolean stopped;

    Noise(SSLContext trust) {
        this.trust = trust;
    }

    public Result stop() {
        stopped = true;
        Map<String, Long> totals = new TreeMap<>();
        threads.stop().forEach((name, tally) -> {
            if (tally.failed() > 0) {
                totals.put(name + ": broken off", tally.failed());
            }
        });
        drivers.values().forEach(Driver::close);
        counts.forEach((what, count) -> totals.put(what, count.sum()));
        Map<String, Latency> times = new TreeMap<>();
        nanos.forEach(
                (request, all) -> times.put(request, Latency.of(all.stream().mapToLong(Long::longValue))));
        return new Result(totals, times);
    }

    Driver driver(Offence offence) {
        return drivers.computeIfAbsent(
                offence,
                _ -> new Driver(
                        trust, 1, offence.isHonest() ? Scheduling.PROMPT : Scheduling.BACKGROUND, Driver.PATIENCE));
    }

    void repeat(Offence offence, int copies, Background.Step step) {
        threads.repeat(offence.label(), copies, step);
    }

    /** The copies take steps at this rate between them, or as near to it as the answers let them. Each is told when it was due. */
    void repeatAt(double perSecond, Offence offence, int copies, LongConsumer step) {
        AtomicLong dueNanos = new AtomicLong(System.nanoTime());
        repeat(offence, copies, () -> {
            long atNanos = dueNanos.getAndAdd((long) (1e9 / perSecond));
            if (pause(Duration.ofNanos(atNanos - System.nanoTime()))) {
                step.accept(atNanos);
            }
        });
    }

    /** False once the noise has ended. */
    boolean pause(Duration time) {
        threads.pause(time);
        return !stopped;
    }

    void time(String request, long dueNanos, Reply reply) {
        nanos.computeIfAbsent(request, _ -> new ConcurrentLinkedQueue<>())
                .add(count(request, reply).isSuccess() ? System.nanoTime() - dueNanos : -1);
    }

    Reply count(String request, Reply reply) {
        count(request, reply.kind());
        return reply;
    }

    void count(String request, String outcome) {
        counts.computeIfAbsent(request + ": " + outcome, _ -> new LongAdder()).increment();
    }
}
