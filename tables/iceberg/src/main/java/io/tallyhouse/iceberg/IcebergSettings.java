package io.tallyhouse.iceberg;

import io.tallyhouse.runtime.Setting;
import java.util.List;

/** The limits of the Iceberg view. */
public final class IcebergSettings {
    public static final Setting<Long> CACHE_BYTES = Setting.bytes(
            "iceberg.cache-bytes", 256L << 20, "Memory for encoded history, schemas, manifest lists and scan plans");
    public static final Setting<Long> IMPORT_BYTES = Setting.bytes(
            "iceberg.import-bytes",
            256L << 20,
            "A tenant's memory for reading engines' commits; it limits the size of one");
    public static final Setting<Integer> LISTED_SNAPSHOTS = Setting.count(
            "iceberg.max-listed-snapshots", 50_000, "The most snapshots that a load shows; older ones look expired");

    public static final List<Setting<?>> ALL = List.of(CACHE_BYTES, IMPORT_BYTES, LISTED_SNAPSHOTS);

    private IcebergSettings() {}
}
