package io.tallyhouse.catalog.client.tenants;

import io.tallyhouse.catalog.client.home.HomeShards;
import io.tallyhouse.catalog.client.queries.QueryLedger;
import io.tallyhouse.catalog.client.shard.TableLifecycle;
import io.tallyhouse.catalog.client.shard.TableLifecycle.OtherRetention;
import io.tallyhouse.catalog.protocol.home.Account;
import io.tallyhouse.catalog.protocol.home.HomeCommand;
import io.tallyhouse.catalog.protocol.home.HomeQuery;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.catalog.protocol.home.LostRetention;
import io.tallyhouse.catalog.protocol.home.Registration;
import java.util.Optional;
import java.util.function.Function;

/** The changes to a tenant that must reach all of its shards. Each is safe to repeat, and to run on two nodes. */
public record TenantChores(HomeShards shards, TableLifecycle lifecycle) {
    /** An absent or deleted tenant's is empty. */
    Account account(int homeShard, int tenant) {
        return shards.query(homeShard, HomeQuery.newBuilder().setTenant(tenant).setAccount(true))
                .getAccount();
    }

    public void spreadSuspension(Registration tenant) {
        shards.propose(
                tenant.getHomeShard(),
                HomeCommand.newBuilder().setTenant(tenant.getTenant()).setInstallSuspension(tenant.getSuspension()));
    }

    /** For a retention that an operator has just set, which replaces any that the home has lost. */
    void imposeRetention(int homeShard, int tenant) {
        spreadRetention(homeShard, tenant, lost -> HomeCommand.newBuilder().setPassRetentionVersion(lost.version()));
    }

    /** It shortens no retention that the home has lost. */
    public void spreadRetention(int homeShard, int tenant) {
        spreadRetention(
                homeShard,
                tenant,
                lost -> HomeCommand.newBuilder()
                        .setRecoverRetention(LostRetention.newBuilder()
                                .setVersion(lost.version())
                                .setRetention(lost.retention())));
    }

    /** A home that has gone back in time may have forgotten a version that a table shard has, and must then pass it. */
    private void spreadRetention(int homeShard, int tenant, Function<OtherRetention, HomeCommand.Builder> passing) {
        Account account = account(homeShard, tenant);
        if (account.getDeleted()) {
            return;
        }
        for (int shard : account.getShardsList()) {
            Optional<OtherRetention> other =
                    lifecycle.setTenantRetention(shard, tenant, account.getRetentionVersion(), account.getRetention());
            if (other.isPresent()) {
                shards.propose(homeShard, passing.apply(other.get()).setTenant(tenant));
                spreadRetention(homeShard, tenant, passing);
                return;
            }
        }
    }

    /**
     * Frees the tenant's name once nothing of it is left, and says whether it has.
     *
     * @param batches how many commands may be spent on removing its names
     */
    public boolean advanceDeletion(Registration tenant, int batches) {
        HomeCommand.Builder erase =
                HomeCommand.newBuilder().setTenant(tenant.getTenant()).setErase(true);
        HomeReply erased = shards.propose(tenant.getHomeShard(), erase);
        for (int batch = 1; batch < batches && erased.getMore(); batch++) {
            erased = shards.propose(tenant.getHomeShard(), erase);
        }
        boolean complete = new QueryLedger(shards.groups(), tenant.getHomeShard()).eraseTenant(tenant.getTenant())
                && !erased.getMore();
        for (int shard : erased.getAccount().getShardsList()) {
            complete &= lifecycle.deleteTenant(shard, tenant.getTenant());
        }
        if (complete) {
            shards.propose(HomeShards.REGISTRY, HomeCommand.newBuilder().setUnregister(tenant));
        }
        return complete;
    }
}
