package io.tallyhouse.membership;

import io.tallyhouse.membership.placement.InitialLayout;
import io.tallyhouse.runtime.Setting;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Options of the root group. */
public final class ClusterSettings {
    private static final String AUTOMATIC = "auto";

    public static final Setting<Optional<Integer>> SHARDS = new Setting<>(
            "cluster.shards",
            AUTOMATIC,
            "Catalog shards that a new cluster starts with; auto is 8 for each catalog node, and at least 24.",
            text -> text.equals(AUTOMATIC)
                    ? Optional.empty()
                    : Optional.of(Integer.valueOf(text)).map(InitialLayout::checkedCount));

    public static final Setting<Integer> PLACEMENT_GROUPS = Setting.count(
            "cluster.placement-groups", 216, "Groups that a new cluster's objects are hashed into; never changes.");

    public static final Setting<Duration> REPLACE_AFTER = Setting.seconds(
            "cluster.replace-after-seconds", 600, "Silence after which what a node holds is rebuilt on the others.");

    /**
     * It lets a cluster that has grown use its new nodes for old tables. It is off because a split cannot be undone, and
     * torture has not yet killed one at each step. Turn it on once that passes: journal/design/splitting-shards.md.
     */
    public static final Setting<Boolean> AUTO_SPLIT =
            Setting.flag("cluster.auto-split", false, "Whether shards that are hot or large split by themselves.");

    public static final Setting<Integer> SPLIT_ENTRIES = Setting.count(
            "cluster.split-entries", 20_000_000, "Live files and retained snapshots from which a shard is large.");
    public static final Setting<Duration> SPLIT_PERIOD = Setting.seconds(
            "cluster.split-check-seconds",
            300,
            "Time between looks for shards to split; a shard must qualify at two in a row.");

    public static final List<Setting<?>> ALL =
            List.of(SHARDS, PLACEMENT_GROUPS, REPLACE_AFTER, AUTO_SPLIT, SPLIT_ENTRIES, SPLIT_PERIOD);

    private ClusterSettings() {}
}
