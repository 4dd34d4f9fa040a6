package io.tallyhouse.admission;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.runtime.scheduler.Payer;
import io.tallyhouse.runtime.scheduler.Scheduler;
import io.tallyhouse.runtime.scheduler.WorkLine;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** One node's admission, on a clock that moves only when told. */
record TestAdmission(Admission admission, Scheduler scheduler, AtomicLong nanos) {
    static TestAdmission with(Map<String, String> settings) {
        return with(settings, new AtomicLong(-7));
    }

    static TestAdmission with(Map<String, String> settings, AtomicLong nanos) {
        Scheduler scheduler = new Scheduler(8, nanos::get);
        return new TestAdmission(
                new Admission(new Settings(settings), scheduler, nanos::get, new SimpleMeterRegistry()),
                scheduler,
                nanos);
    }

    void advanceMs(long ms) {
        for (long passedMs = 0; passedMs < ms; passedMs += 10) {
            nanos.addAndGet(Duration.ofMillis(10).toNanos());
            admission.tick();
        }
        // The scheduler takes what it is told in order, but not at once.
        scheduler.proceed(new WorkLine(Payer.NODE, "after the ticks"), () -> 0).join();
    }

    /** Runs requests one after another, and returns how many were admitted. */
    int run(int tenant, Work work, long requestBytes, int count) {
        for (int done = 0; done < count; done++) {
            try {
                admission.admit(tenant, work, requestBytes).finish(Pass.Outcome.DONE, 0);
            } catch (RequestException refused) {
                return done;
            }
        }
        return count;
    }

    void set(int tenant, Limit limit, long value) {
        admission.accounts().override(tenant, 1, Map.of(limit.key(), value));
    }

    void reportTo(TestAdmission other, Map<Integer, Duration> backlogs) {
        other.admission.accounts().hear("peer", admission.accounts().settle(backlogs));
        other.admission.accounts().settle(Map.of());
    }
}
