package io.tallyhouse.catalog.home;

import io.tallyhouse.model.Setting;
import java.util.List;

/** The options of tenants and names. */
public final class HomeSettings {
    public static final Setting<Long> NAME_CACHE_BYTES =
            Setting.bytes("name-cache.bytes", 128 << 20, "Memory for remembering which table has which name.");

    public static final List<Setting<?>> ALL = List.of(NAME_CACHE_BYTES);

    private HomeSettings() {}
}
