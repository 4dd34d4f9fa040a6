package io.tallyhouse.admission;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.runtime.scheduler.Scheduler;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** One node's admission, on a clock that moves only when told. */
record TestAdmission(Admission admission, AtomicLong nanos) {
    static TestAdmission with(Map<String, String> settings) {
        return with(settings, new AtomicLong(-7));
    }

    static TestAdmission with(Map<String, String> settings, AtomicLong nanos) {
        return new TestAdmission(
                new Admission(
                        new Settings(settings), new Scheduler(8, nanos::get), nanos::get, new SimpleMeterRegistry()),
                nanos);
    }

    void advanceMs(long ms) {
        for (long passedMs = 0; passedMs < ms; passedMs += 10) {
            nanos.addAndGet(Duration.ofMillis(10).toNanos());
            admission.tick();
        }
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
