package io.tallyhouse.runtime;

import java.util.Properties;

/** RocksDB's manifest names the first and last key of each file that it ever listed, so it would keep erased keys. */
public final class RocksManifests {
    private RocksManifests() {}

    /** Options with which every change begins a new one. The Java binding has no setter for the second. */
    public static Properties alwaysFresh() {
        Properties properties = new Properties();
        properties.setProperty("max_manifest_file_size", "1");
        properties.setProperty("max_manifest_space_amp_pct", "0");
        return properties;
    }
}
