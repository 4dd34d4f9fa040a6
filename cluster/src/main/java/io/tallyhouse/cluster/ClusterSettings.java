package io.tallyhouse.cluster;

import io.tallyhouse.model.Setting;
import java.util.List;

/** Options of the root group. They count only when a cluster is founded. */
public final class ClusterSettings {
    public static final Setting<Integer> SHARDS =
            Setting.count("cluster.shards", 24, "Catalog shards that a new cluster starts with.");
    public static final Setting<Integer> PLACEMENT_GROUPS = Setting.count(
            "cluster.placement-groups", 72, "Groups that a new cluster's objects are hashed into; never changes.");
    public static final List<Setting<?>> ALL = List.of(SHARDS, PLACEMENT_GROUPS);

    private ClusterSettings() {}
}
