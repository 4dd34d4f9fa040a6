package io.tallyhouse.catalog.client.names;

import io.tallyhouse.catalog.client.home.HomeShards;
import io.tallyhouse.catalog.protocol.home.HomeCommand;
import io.tallyhouse.catalog.protocol.home.HomeQuery;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.model.access.NewTenants;

/**
 * What this node owes the registry after a start that may have been from a backup. Its shards may then be of different
 * times, though none was rebuilt.
 */
public final class Doubts {
    private final HomeShards shards;
    private volatile boolean ofTenantIds;
    private volatile boolean ofNames;

    public Doubts(HomeShards shards) {
        this.shards = shards;
    }

    public void raise(boolean ofNamesToo) {
        ofTenantIds = true;
        ofNames = ofNamesToo;
    }

    /** After a short skip, only the review is sure to pass the id of every living tenant. */
    public void requireFreshTenantIds() {
        skipTenantIdsOnce();
        HomeReply skips = askIfSkipsAreShort();
        if (skips.getLostSecretsLinger()) {
            throw NewTenants.mustWait("for a minute after such a copy has been brought back");
        }
        if ((skips.getMayRepeatALivingId() || skips.getMore()) && skips.getReviewWanted() != 0) {
            throw NewTenants.mustWait("until every shard's tenants have been reviewed");
        }
    }

    private HomeReply askIfSkipsAreShort() {
        return shards.query(HomeShards.REGISTRY, HomeQuery.newBuilder().setSkipsAreShort(true));
    }

    /** A home shard may have tenants whose ids the registry has forgotten. */
    public void skipTenantIdsOnce() {
        if (ofTenantIds) {
            if (askIfSkipsAreShort().getMore()) {
                NameChanges.changingNothing(this::askForReview);
            }
            NameChanges.changingNothing(() ->
                    shards.propose(HomeShards.REGISTRY, HomeCommand.newBuilder().setSkipTenantIds(true)));
            ofTenantIds = false;
        }
    }

    public void askForReviewOnce() {
        if (ofNames) {
            // The next tenant may be made through a node that has no doubts.
            skipTenantIdsOnce();
            askForReview();
            ofNames = false;
        }
    }

    private HomeReply askForReview() {
        return shards.propose(HomeShards.REGISTRY, HomeCommand.newBuilder().setAskForReview(true));
    }
}
