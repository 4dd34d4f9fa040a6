package io.tallyhouse.query.service;

import io.tallyhouse.runtime.Setting;
import java.time.Duration;
import java.util.List;

/** The options of queries as a service. */
public final class QuerySettings {
    public static final Setting<Integer> SLOTS = Setting.count(
            "query.slots", 4, "Queries that one worker runs at once. A quarter are kept for tenants with none running");
    public static final Setting<Duration> MAX_RUN =
            Setting.seconds("query.max-seconds", 86_400, "How long after its submission a query is stopped");
    public static final Setting<Duration> LEASE = Setting.seconds(
            "query.lease-seconds", 10, "How long a worker may be silent before another reruns its queries");
    public static final Setting<Duration> RESULT_LIFETIME = Setting.seconds(
            "query.result-seconds", 86_400, "How long after a query's end its statement, result and error are kept");
    public static final Setting<Long> MAX_RESULT_BYTES =
            Setting.bytes("query.max-result-bytes", 1L << 30, "The largest result, as Arrow");
    public static final Setting<Integer> FLIGHT_CONNECTIONS = Setting.count(
            "flight.max-connections", 4096, "Open Flight SQL connections; one more closes one of whoever holds most");
    public static final Setting<Duration> FLIGHT_SIGN_IN = Setting.seconds(
            "flight.sign-in-seconds",
            604_800,
            "How long after a sign-in with a secret a Flight SQL client can begin calls");
    public static final List<Setting<?>> ALL =
            List.of(SLOTS, MAX_RUN, LEASE, RESULT_LIFETIME, MAX_RESULT_BYTES, FLIGHT_CONNECTIONS, FLIGHT_SIGN_IN);

    private QuerySettings() {}
}
