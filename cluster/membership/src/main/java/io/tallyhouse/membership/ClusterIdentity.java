package io.tallyhouse.membership;

import io.tallyhouse.model.ClusterSecret;
import java.util.UUID;

/**
 * What tells a cluster from any other, whatever their secrets and their nodes' ids.
 *
 * @param sinceFounding false for a cluster that got its id in an upgrade
 */
public record ClusterIdentity(String id, boolean sinceFounding) {
    public static final ClusterIdentity NONE = new ClusterIdentity("", false);

    public static ClusterIdentity draw(boolean sinceFounding) {
        return new ClusterIdentity(UUID.randomUUID().toString(), sinceFounding);
    }

    /** What signs tokens and credentials. An upgrade leaves those that were issued before it valid. */
    public ClusterSecret signingSecret(ClusterSecret configured) {
        return sinceFounding ? configured.within(id) : configured;
    }

    public boolean isKnown() {
        return !id.isEmpty();
    }
}
