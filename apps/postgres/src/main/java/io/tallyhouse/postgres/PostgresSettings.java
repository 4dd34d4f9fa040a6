package io.tallyhouse.postgres;

import io.tallyhouse.runtime.Setting;
import java.util.List;

/** The options of the PostgreSQL port, but for its number. */
public final class PostgresSettings {
    public static final Setting<Integer> MAX_CONNECTIONS = Setting.count(
            "postgres.max-connections", 4096, "Open PostgreSQL connections; one more closes one of whoever holds most");
    public static final Setting<Long> MEMORY_BYTES = Setting.bytes(
            "postgres.memory-bytes",
            256L << 20,
            "Memory for their prepared statements and open results; one tenant can use half");

    public static final List<Setting<?>> ALL = List.of(MAX_CONNECTIONS, MEMORY_BYTES);

    private PostgresSettings() {}
}
