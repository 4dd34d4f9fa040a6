package io.tallyhouse.bench.noisy;

import io.tallyhouse.bench.http.Driver;
import io.tallyhouse.bench.http.Reply;
import io.tallyhouse.bench.load.Background;
import io.tallyhouse.model.Scheduling;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import javax.net.ssl.SSLContext;

/**
 * One stretch of misbehaviour, on connections of its own, and a count of what came of it. Real offenders have machines
 * of their own, so these do their network work at background priority.
 */
public final class Noise {
    private final Background threads = new Background();
    private final Map<String, LongAdder> counts = new ConcurrentHashMap<>();
    private final Map<Offence, Driver> drivers = new ConcurrentHashMap<>();
    private final SSLContext trust;
    private volatile boolean stopped;

    Noise(SSLContext trust) {
        this.trust = trust;
    }

    /** Returns how often each kind of request got each answer. */
    public Map<String, Long> stop() {
        stopped = true;
        Map<String, Long> totals = new TreeMap<>();
        threads.stop().forEach((name, tally) -> {
            if (tally.failed() > 0) {
                totals.put(name + ": broken off", tally.failed());
            }
        });
        drivers.values().forEach(Driver::close);
        counts.forEach((what, count) -> totals.put(what, count.sum()));
        return totals;
    }

    Driver driver(Offence offence) {
        return drivers.computeIfAbsent(offence, _ -> new Driver(trust, 1, Scheduling.BACKGROUND, Driver.PATIENCE));
    }

    void repeat(Offence offence, int copies, Background.Step step) {
        threads.repeat(offence.label(), copies, step);
    }

    /** The copies take steps at this rate between them, or as near to it as the answers let them. */
    void repeatAt(double perSecond, Offence offence, int copies, Background.Step step) {
        AtomicLong dueNanos = new AtomicLong(System.nanoTime());
        repeat(offence, copies, () -> {
            if (pause(Duration.ofNanos(dueNanos.getAndAdd((long) (1e9 / perSecond)) - System.nanoTime()))) {
                step.run();
            }
        });
    }

    /** False once the noise has ended. */
    boolean pause(Duration time) {
        threads.pause(time);
        return !stopped;
    }

    Reply count(String request, Reply reply) {
        count(request, reply.kind());
        return reply;
    }

    void count(String request, String outcome) {
        counts.computeIfAbsent(request + ": " + outcome, _ -> new LongAdder()).increment();
    }
}
