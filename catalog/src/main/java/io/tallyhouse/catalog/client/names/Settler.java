package io.tallyhouse.catalog.client.names;

import io.tallyhouse.catalog.client.home.HomeShards;
import io.tallyhouse.catalog.client.shard.TableLifecycle;
import io.tallyhouse.catalog.client.shard.TableLifecycle.Naming;
import io.tallyhouse.catalog.protocol.TableHandles;
import io.tallyhouse.catalog.protocol.home.HomeCommand;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.catalog.protocol.home.NameChange;
import io.tallyhouse.catalog.protocol.home.Settlement;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.TableName;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a reserved name into line with the table's shard. Anyone may, at any time. Only the request that made a
 * reservation ever sends its step to the table's shard; everyone else waits for that step or for its deadline.
 */
public record Settler(HomeShards shards, TableLifecycle lifecycle, Consumer<Duration> pause) {
    /** Longer than a failover, and short enough that the next request can wait for a dead one's names. */
    static final Duration STEP_DEADLINE = Duration.ofSeconds(4);

    private static final Logger LOG = LoggerFactory.getLogger(Settler.class);
    private static final Duration FIRST_PAUSE = Duration.ofMillis(2);
    private static final Duration LONGEST_PAUSE = Duration.ofMillis(200);
    private static final Duration FURTHEST_DEADLINE = Duration.ofMinutes(1);
    private static final int MAX_ATTEMPTS = 40;

    /** Repeats an attempt, which must change nothing when it is blocked, until no unsettled change blocks it. */
    HomeReply unblocked(int homeShard, Supplier<HomeReply> attempt) {
        Duration wait = FIRST_PAUSE;
        for (int attempts = 0; attempts < MAX_ATTEMPTS; attempts++) {
            HomeReply reply = attempt.get();
            if (!reply.hasBlocker()) {
                return reply;
            }
            if (!resolve(homeShard, reply.getBlocker())) {
                pause.accept(wait);
                wait = Collections.min(List.of(wait.multipliedBy(2), LONGEST_PAUSE));
            }
        }
        throw Failure.UNAVAILABLE.because("another change to this name is still under way");
    }

    /** Settles the change if its outcome is certain, and says whether it was. */
    public boolean resolve(int homeShard, NameChange change) {
        TableId table = TableHandles.id(change.getTenant(), change.getTable());
        Naming naming = lifecycle.naming(table);
        if (!isDecided(change, naming)) {
            if (mayStillCome(change, naming)) {
                return false;
            }
            // A read only estimates the time. It takes a log entry to shut the step out.
            naming = lifecycle.settledNaming(table);
            if (!isDecided(change, naming) && mayStillCome(change, naming)) {
                return false;
            }
        }
        settle(homeShard, change, isApplied(change, naming));
        return true;
    }

    /** The name that a reserved table has now, by its own shard. It never waits for the change. */
    Optional<TableName> presentName(int homeShard, NameChange change) {
        Naming naming = lifecycle.naming(TableHandles.id(change.getTenant(), change.getTable()));
        if (isDecided(change, naming)) {
            settle(homeShard, change, isApplied(change, naming));
        }
        return naming.name();
    }

    /** A failure here changes no outcome, so it is left to the sweeper. */
    void settle(int homeShard, NameChange change, boolean applied) {
        try {
            shards.propose(
                    homeShard,
                    HomeCommand.newBuilder()
                            .setTenant(change.getTenant())
                            .setSettle(Settlement.newBuilder().setChange(change).setApplied(applied)));
        } catch (RequestException failure) {
            LOG.debug("a name in shard {} stays unsettled: {}", homeShard, failure.getMessage());
        }
    }

    /** A deadline far ahead was set before a rebuild took the shard's time back, and its step is lost. */
    private static boolean mayStillCome(NameChange change, Naming naming) {
        long leftMs = change.getDeadlineMs() - naming.logTimeMs();
        return leftMs >= 0 && leftMs <= FURTHEST_DEADLINE.toMillis();
    }

    private static boolean isDecided(NameChange change, Naming naming) {
        return isApplied(change, naming) || naming.version() != change.getNameVersion();
    }

    /** While its names are reserved, nothing else can give the table its new one, or take its old one. */
    private static boolean isApplied(NameChange change, Naming naming) {
        return change.hasTo()
                ? naming.name().equals(Optional.of(change.getTo()))
                : !naming.name().equals(Optional.of(change.getFrom()));
    }
}
