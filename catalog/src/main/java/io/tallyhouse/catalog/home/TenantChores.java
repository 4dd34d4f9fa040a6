package io.tallyhouse.catalog.home;

import io.tallyhouse.catalog.home.proto.Account;
import io.tallyhouse.catalog.home.proto.HomeCommand;
import io.tallyhouse.catalog.home.proto.HomeQuery;
import io.tallyhouse.catalog.home.proto.HomeReply;
import io.tallyhouse.catalog.home.proto.Registration;
import io.tallyhouse.catalog.queries.QueryLedger;
import io.tallyhouse.catalog.table.TableLifecycle;
import java.util.OptionalLong;

/** The changes to a tenant that must reach all of its shards. Each is safe to repeat, and to run on two nodes. */
record TenantChores(HomeShards shards, TableLifecycle lifecycle) {
    /** An absent or deleted tenant's is empty. */
    Account account(int homeShard, int tenant) {
        return shards.query(homeShard, HomeQuery.newBuilder().setTenant(tenant).setAccount(true))
                .getAccount();
    }

    void spreadSuspension(Registration tenant) {
        shards.propose(
                tenant.getHomeShard(),
                HomeCommand.newBuilder().setTenant(tenant.getTenant()).setInstallSuspension(tenant.getSuspension()));
    }

    /** A home that has gone back in time may have forgotten a version that a table shard has, and must then pass it. */
    void spreadRetention(int homeShard, int tenant) {
        Account account = account(homeShard, tenant);
        if (account.getDeleted()) {
            return;
        }
        for (int shard : account.getShardsList()) {
            OptionalLong other =
                    lifecycle.setTenantRetention(shard, tenant, account.getRetentionVersion(), account.getRetention());
            if (other.isPresent()) {
                shards.propose(
                        homeShard,
                        HomeCommand.newBuilder().setTenant(tenant).setPassRetentionVersion(other.getAsLong()));
                spreadRetention(homeShard, tenant);
                return;
            }
        }
    }

    /**
     * Frees the tenant's name once nothing of it is left, and says whether it has.
     *
     * @param batches how many commands may be spent on removing its names
     */
    boolean advanceDeletion(Registration tenant, int batches) {
        HomeCommand.Builder erase =
                HomeCommand.newBuilder().setTenant(tenant.getTenant()).setErase(true);
        HomeReply erased = shards.propose(tenant.getHomeShard(), erase);
        for (int batch = 1; batch < batches && erased.getMore(); batch++) {
            erased = shards.propose(tenant.getHomeShard(), erase);
        }
        boolean complete = new QueryLedger(shards.groups()).eraseTenant(tenant.getTenant()) && !erased.getMore();
        for (int shard : erased.getAccount().getShardsList()) {
            complete &= lifecycle.deleteTenant(shard, tenant.getTenant());
        }
        if (complete) {
            shards.propose(HomeShards.REGISTRY, HomeCommand.newBuilder().setUnregister(tenant));
        }
        return complete;
    }
}
