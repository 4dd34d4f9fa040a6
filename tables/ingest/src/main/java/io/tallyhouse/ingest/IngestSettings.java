package io.tallyhouse.ingest;

import io.tallyhouse.runtime.Setting;
import java.time.Duration;
import java.util.List;

/** The options of {@code T/events}. */
public final class IngestSettings {
    public static final Setting<Duration> BATCH_INTERVAL = Setting.millis(
            "ingest.batch-ms",
            250,
            "The least time between one node's commits of events to a table, unless a batch is full");
    public static final Setting<Integer> THREADS = Setting.count(
            "ingest.threads",
            16,
            "How many batches of events one node writes at once. A quarter are kept for tenants that have none");

    public static final List<Setting<?>> ALL = List.of(BATCH_INTERVAL, THREADS);

    private IngestSettings() {}
}
