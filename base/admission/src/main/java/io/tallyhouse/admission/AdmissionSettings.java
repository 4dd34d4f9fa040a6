package io.tallyhouse.admission;

import io.tallyhouse.runtime.Setting;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The sizes of a node's queues, and the default of each {@link Limit}. */
public final class AdmissionSettings {
    static final Setting<Boolean> ENABLED =
            Setting.flag("admission.enabled", true, "Tenants' limits and fair queues. Turn off only to compare");
    static final Setting<Integer> SLOTS = Setting.count(
            "admission.slots",
            512,
            "Small catalog requests that a node handles at once. The store has half as many, and each shard a quarter");
    static final Setting<Integer> FULL_PERCENT = Setting.count(
            "admission.full-percent",
            85,
            "How busy the cores may be before the heaviest tenants wait. Lower, it trades their throughput for others' latency");

    public static final List<Setting<?>> ALL = Stream.<Setting<?>>concat(
                    Stream.of(ENABLED, SLOTS, FULL_PERCENT),
                    Arrays.stream(Limit.values()).map(Limit::setting))
            .toList();

    /** What to tell an operator who still sets one of these. */
    public static final Map<String, String> REMOVED = Map.of(
            "admission.bulk-percent", "long requests now use whatever CPU is spare; see admission.full-percent",
            "admission.commit-slots", "admission.slots replaces it",
            "admission.other-slots", "admission.slots covers all catalog requests",
            "admission.shard-slots", "each shard has a quarter of admission.slots",
            "admission.store-slots", "the store has half of admission.slots");

    private AdmissionSettings() {}
}
