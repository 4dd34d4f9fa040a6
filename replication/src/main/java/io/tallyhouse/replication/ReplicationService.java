package io.tallyhouse.replication;

import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.model.Settings;
import io.tallyhouse.transport.Transport;
import java.nio.file.Path;

/** One node's replicas and its way to every group's leader. */
public interface ReplicationService extends AutoCloseable {
    /** Opens the shared log under {@code directory}. No replica runs until it is {@linkplain Replicas#host hosted}. */
    @SuppressWarnings("DoNotCallSuggester")
    static ReplicationService start(Path directory, Transport transport, Settings settings, MeterRegistry metrics) {
        throw new UnsupportedOperationException("replication is not built yet");
    }

    Groups groups();

    Replicas replicas();

    @Override
    void close();
}
