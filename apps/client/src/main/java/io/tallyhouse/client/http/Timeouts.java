package io.tallyhouse.client.http;

import java.time.Duration;

/**
 * How long a call waits.
 *
 * @param failover the silence after which a request also goes to the next node; it doubles each time
 * @param total when a call gives up, over all its attempts
 */
public record Timeouts(Duration failover, Duration total) {
    public static final Timeouts DEFAULT = new Timeouts(Duration.ofMillis(500), Duration.ofSeconds(30));

    public Timeouts {
        if (!failover.isPositive() || !total.isPositive()) {
            throw new IllegalArgumentException("timeouts must be positive");
        }
    }

    /** These timeouts for a request that takes this much longer when all is well. */
    Timeouts plus(Duration extra) {
        return new Timeouts(failover.plus(extra), total.plus(extra.multipliedBy(10)));
    }
}
