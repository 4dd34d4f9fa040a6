package io.tallyhouse.membership;

import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.model.upgrade.Release;
import java.util.List;
import java.util.Optional;

/** How far an upgrade to this node's release has come. */
public record UpgradeReport(Level active, List<Member> nodes) {
    /** @param running empty if the node does not answer */
    public record Member(String id, Optional<Running> running) {}

    /** @param directoryLevel the release that opens the node's directory must be able to follow this level */
    public record Running(Release release, int directoryLevel) {}

    public UpgradeReport {
        nodes = List.copyOf(nodes);
    }

    /** Why the newest level cannot be made active, in a sentence for each node. */
    public List<String> blockers() {
        return active == Level.NEWEST
                ? List.of()
                : nodes.stream().flatMap(node -> blocker(node).stream()).toList();
    }

    private static Optional<String> blocker(Member node) {
        String wanted = Level.NEWEST.release();
        if (node.running().isEmpty()) {
            return Optional.of("%s does not answer; start it on release %s, or remove it".formatted(node.id(), wanted));
        }
        Release release = node.running().get().release();
        return release.canFollow(Level.NEWEST)
                ? Optional.empty()
                : Optional.of("%s runs release %s; restart it on %s".formatted(node.id(), release.version(), wanted));
    }
}
