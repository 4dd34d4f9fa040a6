package io.tallyhouse.catalog.client.names;

import io.tallyhouse.catalog.client.home.HomeShards;
import io.tallyhouse.catalog.client.shard.TableLifecycle;
import io.tallyhouse.catalog.client.shard.TableLifecycle.Naming;
import io.tallyhouse.catalog.protocol.TableHandles;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.home.HomeCommand;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.catalog.protocol.home.NameChange;
import io.tallyhouse.catalog.protocol.home.TableHandle;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Runs a create, rename or drop across two shards: reserve at home, take effect in the table's shard, settle. */
public record NameChanges(HomeShards shards, TableLifecycle lifecycle, Settler settler) {
    private static final int MAX_ATTEMPTS = 10;

    /** The step that the table's shard takes, given the reserved change and what was read before it was reserved. */
    record Step(TableId table, BiConsumer<NameChange, Naming> apply) {}

    /**
     * @param reservation a reserve command that lacks the table, its version and the deadline
     * @param plan called once the names look right, with the table that has the old name, if there is one
     * @return the table that was changed, now or by the first request with this key
     */
    TableId run(TenantAccount tenant, HomeCommand.Builder reservation, Function<TableHandle, Step> plan) {
        long keptMs = reservation.getReserve().getKeptMs();
        for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
            HomeReply rehearsed = rehearse(tenant, reservation);
            if (rehearsed.getReplayed()) {
                return TableHandles.id(tenant.id(), rehearsed.getTable());
            }
            Step step = plan.apply(rehearsed.getTable());
            Naming before = lifecycle.naming(step.table());
            NameChange.Builder change = reservation.getReserveBuilder();
            if (change.hasFrom() && !before.name().equals(Optional.of(change.getFrom()))) {
                // Another change got in first, or a rebuild left the home with a name that the table does not have.
                changingNothing(() -> new NameRepairs(shards, lifecycle, settler)
                        .releaseIfStray(tenant, change.getIsView(), change.getFrom(), rehearsed.getTable()));
                continue;
            }
            change.setTable(TableHandle.newBuilder()
                            .setShard(step.table().shard())
                            .setSerial(step.table().serial()))
                    .setNameVersion(change.hasFrom() ? before.version() : 0)
                    .setDeadlineMs(before.logTimeMs() + Settler.STEP_DEADLINE.toMillis());
            change.setHadNoRow(keptMs > 0 && before.neverHadARow()).setKeptMs(change.getHadNoRow() ? 0 : keptMs);
            HomeReply reply = changingNothing(() -> shards.propose(tenant.homeShard(), reservation));
            if (reply.getReplayed()) {
                return TableHandles.id(tenant.id(), reply.getTable());
            }
            if (reply.hasReserved() && takeEffect(tenant, reply.getReserved(), before, step)) {
                return step.table();
            }
        }
        throw Failure.UNAVAILABLE.because("other changes to this name keep getting in first");
    }

    /** Throws what reserving would, once no other change is in the way. */
    HomeReply rehearse(TenantAccount tenant, HomeCommand.Builder reservation) {
        reservation.getReserveBuilder().clearTable();
        return settler.unblocked(tenant.homeShard(), () -> {
            try {
                return shards.rehearse(tenant.homeShard(), reservation);
            } catch (RequestException refusal) {
                if (!reservation.hasKey() || refusal.failure() == Failure.UNAVAILABLE) {
                    throw refusal;
                }
                // Only a refusal that goes through the log binds the other requests with this key.
                return changingNothing(() -> shards.propose(tenant.homeShard(), reservation));
            }
        });
    }

    /** Runs a preparatory step. Whatever becomes of it, the request certainly has no effect if it stops here. */
    public static <T> T changingNothing(Supplier<T> step) {
        try {
            return step.get();
        } catch (RequestException failure) {
            throw failure.failure() == Failure.UNKNOWN
                    ? Failure.UNAVAILABLE.because(failure.getMessage(), failure)
                    : failure;
        }
    }

    /** False if the step came too late, or after another change to the table, and may be tried afresh. */
    private boolean takeEffect(TenantAccount tenant, NameChange change, Naming before, Step step) {
        try {
            step.apply().accept(change, before);
        } catch (RequestException failure) {
            if (failure.failure() != Failure.UNKNOWN) {
                settler.settle(tenant.homeShard(), change, false);
            }
            if (failure.failure() == Failure.CONFLICT) {
                return false;
            }
            throw failure;
        }
        settler.settle(tenant.homeShard(), change, true);
        return true;
    }
}
