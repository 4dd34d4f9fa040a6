package io.tallyhouse.catalog.client;

import io.tallyhouse.catalog.client.home.HomeShards;
import io.tallyhouse.catalog.client.names.Cascades;
import io.tallyhouse.catalog.client.names.Settler;
import io.tallyhouse.catalog.client.tenants.OperatorLimits;
import io.tallyhouse.catalog.client.tenants.TenantChores;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.home.Chore;
import io.tallyhouse.catalog.protocol.home.HomeCommand;
import io.tallyhouse.catalog.protocol.home.HomeQuery;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.replication.Groups;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finishes what requests left undone in the home shards that this node leads. Two sweepers at once do no harm. */
public record HomeSweeper(
        HomeShards shards, Settler settler, TenantChores tenants, OperatorLimits limits, Cascades cascades) {
    private static final Logger LOG = LoggerFactory.getLogger(HomeSweeper.class);
    private static final int ERASURE_BATCHES = 50;

    /** Sweeps the shards side by side, so that one without a leader holds up no other's chores for long. */
    public void sweep() {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            shards.groups().ledHere().stream()
                    .filter(group -> group != Groups.ROOT)
                    .forEach(shard -> threads.execute(() -> sweep(shard)));
        }
        if (shards.groups().ledHere().contains(HomeShards.REGISTRY)) {
            tolerating(HomeShards.REGISTRY, limits::moveAllHome);
        }
    }

    public void sweep(int shard) {
        tolerating(shard, () -> {
            // Asking first keeps an idle shard's log idle.
            HomeReply last = shards.query(shard, HomeQuery.newBuilder().setChoresDue(true));
            while (last.getMore()) {
                HomeCommand.Builder claim = HomeCommand.newBuilder().setClaimChores(true);
                if (shards.groups().has(Change.CHORES_FROM_A_TIME)) {
                    claim.setChoresFromMs(last.getChoresFromMs());
                }
                last = shards.propose(shard, claim);
                last.getChoresList().forEach(chore -> tolerating(shard, () -> work(shard, chore)));
            }
        });
    }

    private void work(int shard, Chore chore) {
        boolean done = switch (chore.getWorkCase()) {
            case SETTLE -> {
                // The next claim drops this chore, once it sees for itself that the names are settled.
                settler.resolve(shard, chore.getSettle());
                yield false;
            }
            case DELETE_TENANT -> tenants.advanceDeletion(chore.getDeleteTenant(), ERASURE_BATCHES);
            case SPREAD_RETENTION -> {
                tenants.spreadRetention(shard, chore.getTenant());
                yield true;
            }
            case SPREAD_SUSPENSION -> {
                tenants.spreadSuspension(chore.getSpreadSuspension());
                yield true;
            }
            case ASK_FOR_REVIEW -> {
                limits.lookAgain();
                shards.propose(HomeShards.REGISTRY, HomeCommand.newBuilder().setAskForReview(true));
                yield true;
            }
            case FINISH_CASCADE ->
                cascades.sweep(new TenantAccount(chore.getTenant(), "", shard), chore.getFinishCascade());
            case FORGET_DROPS -> forgetDrops(shard, chore);
            case FORGET_KEY, FORGET_RENAME, FORGET_KEPT_DROP, WORK_NOT_SET ->
                throw new IllegalStateException("not a sweeper's chore: " + chore);
        };
        if (done) {
            shards.propose(shard, HomeCommand.newBuilder().setFinishChore(chore.getId()));
        }
    }

    /** Until a review has listed them again, the home cannot tell the tables that it has lost from dropped ones. */
    private boolean forgetDrops(int shard, Chore chore) {
        if (shards.query(HomeShards.REGISTRY, HomeQuery.newBuilder().setReviewWanted(true))
                        .getReviewWanted()
                != 0) {
            return false;
        }
        boolean more = true;
        for (int batch = 0; more && batch < ERASURE_BATCHES; batch++) {
            more = shards.propose(
                            shard,
                            HomeCommand.newBuilder()
                                    .setTenant(chore.getTenant())
                                    .setForgetDrops(chore.getForgetDrops()))
                    .getMore();
        }
        return !more;
    }

    /** Whatever fails is offered again when its lease ends. */
    private static void tolerating(int shard, Runnable work) {
        try {
            work.run();
        } catch (RequestException failure) {
            LOG.debug("a chore of home shard {} must wait: {}", shard, failure.getMessage());
        } catch (RuntimeException bug) {
            LOG.error("a chore of home shard {} failed", shard, bug);
        }
    }
}
