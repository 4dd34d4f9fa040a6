package io.tallyhouse.catalog.home;

import io.tallyhouse.catalog.home.proto.Chore;
import io.tallyhouse.catalog.home.proto.HomeCommand;
import io.tallyhouse.catalog.home.proto.HomeQuery;
import io.tallyhouse.catalog.home.proto.HomeReply;
import io.tallyhouse.catalog.names.Settler;
import io.tallyhouse.catalog.tenants.OperatorLimits;
import io.tallyhouse.catalog.tenants.TenantChores;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.replication.Groups;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finishes what requests left undone in the home shards that this node leads. Two sweepers at once do no harm. */
record HomeSweeper(HomeShards shards, Settler settler, TenantChores tenants, OperatorLimits limits) {
    private static final Logger LOG = LoggerFactory.getLogger(HomeSweeper.class);
    private static final int ERASURE_BATCHES = 50;

    /** Sweeps the shards side by side, so that one without a leader holds up no other's chores for long. */
    void sweep() {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            shards.groups().ledHere().stream()
                    .filter(group -> group != Groups.ROOT)
                    .forEach(shard -> threads.execute(() -> sweep(shard)));
        }
        if (shards.groups().ledHere().contains(HomeShards.REGISTRY)) {
            tolerating(HomeShards.REGISTRY, limits::moveAllHome);
        }
    }

    void sweep(int shard) {
        tolerating(shard, () -> {
            // Asking first keeps an idle shard's log idle.
            boolean due = shards.query(shard, HomeQuery.newBuilder().setChoresDue(true))
                    .getMore();
            while (due) {
                HomeReply claimed =
                        shards.propose(shard, HomeCommand.newBuilder().setClaimChores(true));
                claimed.getChoresList().forEach(chore -> tolerating(shard, () -> work(shard, chore)));
                due = claimed.getMore();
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
            case FORGET_KEY, FORGET_RENAME, WORK_NOT_SET ->
                throw new IllegalStateException("not a sweeper's chore: " + chore);
        };
        if (done) {
            shards.propose(shard, HomeCommand.newBuilder().setFinishChore(chore.getId()));
        }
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
