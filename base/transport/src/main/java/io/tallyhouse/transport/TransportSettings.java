package io.tallyhouse.transport;

import io.tallyhouse.runtime.Setting;
import java.time.Duration;
import java.util.List;

/** The options of the connections between nodes. */
public final class TransportSettings {
    public static final Setting<Duration> GATHERING = Setting.micros(
            "transport.gathering-us",
            500,
            "Longest wait of a small upload for others to share its packet, on a busy connection");

    public static final List<Setting<?>> ALL = List.of(GATHERING);

    private TransportSettings() {}
}
