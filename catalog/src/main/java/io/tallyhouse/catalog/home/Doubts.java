package io.tallyhouse.catalog.home;

import io.tallyhouse.catalog.home.proto.HomeCommand;
import io.tallyhouse.catalog.names.NameChanges;

/**
 * What this node owes the registry after a start that may have been from a backup. Its shards may then be of different
 * times, though none was rebuilt.
 */
public final class Doubts {
    private final HomeShards shards;
    private volatile boolean ofTenantIds;
    private volatile boolean ofNames;

    Doubts(HomeShards shards) {
        this.shards = shards;
    }

    void raise(boolean ofNamesToo) {
        ofTenantIds = true;
        ofNames = ofNamesToo;
    }

    /** A home shard may have tenants whose ids the registry has forgotten. */
    public void skipTenantIdsOnce() {
        if (ofTenantIds) {
            NameChanges.changingNothing(() ->
                    shards.propose(HomeShards.REGISTRY, HomeCommand.newBuilder().setSkipTenantIds(true)));
            ofTenantIds = false;
        }
    }

    void askForReviewOnce() {
        if (ofNames) {
            // The next tenant may be made through a node that has no doubts.
            skipTenantIdsOnce();
            shards.propose(HomeShards.REGISTRY, HomeCommand.newBuilder().setAskForReview(true));
            ofNames = false;
        }
    }
}
