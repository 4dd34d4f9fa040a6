package io.tallyhouse.catalog.client;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.client.home.HomeShards;
import io.tallyhouse.catalog.protocol.Actor;
import io.tallyhouse.catalog.protocol.AuditEntries;
import io.tallyhouse.catalog.protocol.Page;
import io.tallyhouse.catalog.protocol.ShardSection;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.home.Account;
import io.tallyhouse.catalog.protocol.home.AuditEntry;
import io.tallyhouse.catalog.protocol.home.AuditListing;
import io.tallyhouse.catalog.protocol.home.HomeCommand;
import io.tallyhouse.catalog.protocol.home.HomeQuery;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.catalog.protocol.home.Keyring;
import io.tallyhouse.catalog.protocol.home.Listing;
import io.tallyhouse.catalog.protocol.home.TenantAccess;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.replication.Groups;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** What a backup or a restore asks of the home shards. */
public final class HomeBackups {
    private final HomeShards shards;

    public HomeBackups(Groups groups) {
        // None of these commands has a request key.
        this.shards = new HomeShards(groups, Duration.ZERO, new SecureRandom());
    }

    /** The registry's answer to this is empty if the cluster has no tenant. */
    public static ByteString anyTenant() {
        return ShardSection.HOME.address(HomeQuery.newBuilder()
                .setRegistrations(Listing.newBuilder().setLimit(1))
                .build()
                .toByteString());
    }

    /** The command that brings a restored tenant's access into line with the last that is known of it. */
    public static ByteString restoring(TenantAccess latest, boolean suspend, Level level) {
        HomeCommand.Builder command = HomeCommand.newBuilder()
                .setTenant(latest.getTenant())
                .setRules(level.rules())
                .setActor(Actor.OPERATOR.name());
        if (latest.getDeleted()) {
            // This closes the account, and the review finishes the deletion.
            command.setErase(true);
        } else {
            command.getRestoreKeyringBuilder().setKeyring(latest.getKeyring()).setSuspend(suspend);
        }
        return ShardSection.HOME.address(command.build().toByteString());
    }

    /** The next tenants whose home this is, deleted ones included. It is empty only at the end. */
    public List<TenantAccess> accessAfter(int shard, int tenant, int limit) {
        List<TenantAccess> page = new ArrayList<>();
        for (int after = tenant; page.size() < limit; after = page.getLast().getTenant()) {
            HomeReply found = shards.query(shard, HomeQuery.newBuilder().setAccountAfter(after));
            if (!found.hasAccount()) {
                break;
            }
            Keyring keyring = shards.query(
                            shard,
                            HomeQuery.newBuilder().setTenant(found.getTenant()).setKeyring(true))
                    .getKeyring();
            page.add(TenantAccess.newBuilder()
                    .setTenant(found.getTenant())
                    .setName(found.getAccount().getName())
                    .setDeleted(found.getAccount().getDeleted())
                    .setKeyring(keyring.toBuilder().setHomeShard(shard))
                    .build());
        }
        return page;
    }

    /** By its audit log, since it may have been resumed and suspended again. */
    public boolean isSuspendedSinceItsRestore(TenantAccess tenant) {
        AuditListing.Builder listing =
                AuditListing.newBuilder().setLog(AuditEntry.Log.ADMIN).setLimit(Page.MAX_ITEMS);
        boolean unresumed = false;
        HomeReply page;
        do {
            page = shards.query(
                    tenant.getKeyring().getHomeShard(),
                    HomeQuery.newBuilder().setTenant(tenant.getTenant()).setAudit(listing));
            for (AuditEntry entry : page.getAuditEntriesList()) {
                unresumed = entry.getAction().equals(AuditEntries.RESTORE)
                        || (unresumed && !entry.getAction().equals(AuditEntries.RESUME));
                listing.setAfter(entry.getSequence());
            }
        } while (page.getMore());
        return unresumed && tenant.getKeyring().getSuspension().getSuspended();
    }

    /** It has the tenant's retention and limits. */
    public Account account(TenantAccount tenant) {
        return shards.query(tenant, HomeQuery.newBuilder().setAccount(true)).getAccount();
    }

    /** All the namespaces under this one, each before those inside it. */
    public List<List<String>> namespaces(TenantAccount tenant, List<String> parent) {
        List<List<String>> all = new ArrayList<>();
        Listing.Builder listing = Listing.newBuilder().addAllNamespace(parent).setLimit(Page.MAX_ITEMS);
        HomeReply page;
        do {
            page = shards.query(tenant, HomeQuery.newBuilder().setNamespaces(listing));
            for (String child : page.getNamesList()) {
                List<String> levels =
                        Stream.concat(parent.stream(), Stream.of(child)).toList();
                all.add(levels);
                all.addAll(namespaces(tenant, levels));
                listing.setAfter(child);
            }
        } while (page.getMore());
        return all;
    }

    public Map<String, String> properties(TenantAccount tenant, List<String> namespace) {
        return shards.query(
                        tenant,
                        HomeQuery.newBuilder().setNamespace(Listing.newBuilder().addAllNamespace(namespace)))
                .getNamespace()
                .getPropertiesMap();
    }

    /** The shards' checkpoints are of slightly different moments, and a review makes their names agree. */
    public void askForReview() {
        shards.propose(HomeShards.REGISTRY, HomeCommand.newBuilder().setAskForReview(true));
    }

    public boolean isReviewed() {
        return shards.query(HomeShards.REGISTRY, HomeQuery.newBuilder().setReviewWanted(true))
                        .getReviewWanted()
                == 0;
    }
}
