package io.tallyhouse.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far an upgrade has come.
 *
 * @param level the active one, at which all nodes store, send and apply
 * @param newestLevel the one that finalizing makes active
 * @param blockers why the upgrade cannot be finalized yet
 */
public record UpgradeStatus(int level, int newestLevel, List<Node> nodes, List<String> blockers) {
    /**
     * All but the id are null if the node does not answer.
     *
     * @param directoryLevel the node can go back only to a release that can follow this level
     */
    public record Node(
            String id,
            @Nullable String release,
            @Nullable Integer highestLevel,
            @Nullable Integer directoryLevel) {}
}
