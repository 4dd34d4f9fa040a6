package io.tallyhouse.replication;

import io.tallyhouse.model.Setting;
import java.util.List;

/** The options of replication. */
public final class ReplicationSettings {
    public static final List<Setting<?>> ALL = List.of();

    private ReplicationSettings() {}
}
