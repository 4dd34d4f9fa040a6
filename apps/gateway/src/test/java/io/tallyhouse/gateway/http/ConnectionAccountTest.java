package io.tallyhouse.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tallyhouse.admission.Admission;
import io.tallyhouse.model.Failure;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.runtime.scheduler.Scheduler;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ConnectionAccountTest {
    private long nowNanos;
    private final ConnectionAccount account = new ConnectionAccount(
            new Admission(new Settings(Map.of()), new Scheduler(), () -> nowNanos, new SimpleMeterRegistry()).newSeat(),
            () -> nowNanos);

    @Test
    void anOverloadedNodeHoldsTheRefusalsOfOnlyAClientThatDidNotWait() {
        assertThat(account.refused(Failure.UNAVAILABLE, true)).as("the first").isZero();
        nowNanos += 1_000_000_000;
        assertThat(account.refused(Failure.UNAVAILABLE, true))
                .as("after a wait")
                .isZero();
        assertThat(account.refused(Failure.UNAVAILABLE, false))
                .as("with no overload")
                .isZero();
        account.served();

        assertThat(account.refused(Failure.UNAVAILABLE, true)).isBetween(500_000_000L, 1_500_000_000L);
    }
}
