package io.tallyhouse.admission;

import io.tallyhouse.model.Setting;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** The sizes of a node's queues, and the default of each {@link Limit}. */
public final class AdmissionSettings {
    static final Setting<Boolean> ENABLED =
            Setting.flag("admission.enabled", true, "Tenants' limits and fair queues. Turn off only to compare");
    static final Setting<Integer> COMMIT_SLOTS =
            Setting.count("admission.commit-slots", 512, "Small commits that a node handles at once");
    static final Setting<Integer> OTHER_SLOTS = Setting.count(
            "admission.other-slots", 96, "Other requests that an idle node handles at once; commits shrink it");
    static final Setting<Integer> BULK_PERCENT = Setting.count(
            "admission.bulk-percent",
            15,
            "Share of a node's cores for DDL, listings and large commits while others commit; commits shrink it");
    static final Setting<Integer> SHARD_SLOTS =
            Setting.count("admission.shard-slots", 128, "Commands that a node has under way to one shard");
    static final Setting<Integer> STORE_SLOTS =
            Setting.count("admission.store-slots", 256, "Small S3 calls that a node handles at once");

    public static final List<Setting<?>> ALL = Stream.<Setting<?>>concat(
                    Stream.of(ENABLED, COMMIT_SLOTS, OTHER_SLOTS, BULK_PERCENT, SHARD_SLOTS, STORE_SLOTS),
                    Arrays.stream(Limit.values()).map(Limit::setting))
            .toList();

    private AdmissionSettings() {}
}
