package io.tallyhouse.iceberg.commit;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Comparators;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.WriterPause;
import io.tallyhouse.model.upgrade.Change;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.MetadataUpdate.AddSnapshot;
import org.apache.iceberg.Snapshot;

/**
 * Gives a turn to an engine's change of rows that other writers keep overtaking. Only the engine knows which later files conflict
 * with it, and each retry checks them all again, so one that has fallen behind never catches up. After its second loss, the
 * table's writers wait for its next attempt. See journal/bugs/engine-retries-fall-ever-further-behind.md.
 */
public final class RetryTurns {
    /** A paused writer is refused after about 4 s. */
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(3);

    private static final Duration SLACK = Duration.ofMillis(500);
    private static final int MOST_TURNS = 3;
    private static final int REMEMBERED = 10_000;

    /** A retry keeps its snapshot's id. */
    private record Contender(TableId table, long snapshotId) {}

    private record Loss(long sequenceNumber, long atNanos, int turns, boolean hasTurn) {}

    private final Cache<Contender, Loss> lastLosses =
            CacheBuilder.newBuilder().maximumSize(REMEMBERED).build();
    private final Catalog catalog;
    private final LongSupplier nanos;

    public RetryTurns(Catalog catalog, LongSupplier nanos) {
        this.catalog = catalog;
        this.nanos = nanos;
    }

    boolean hasTurn(TableId table, CommitRequest request) {
        return change(request)
                .map(snapshot -> lastLosses.getIfPresent(new Contender(table, snapshot.snapshotId())))
                .filter(Loss::hasTurn)
                .isPresent();
    }

    /** Call it before the engine hears of the conflict, so that its next load finds the head that stays. */
    void noteConflict(TableId table, CommitRequest request) {
        change(request).ifPresent(snapshot -> noteConflict(new Contender(table, snapshot.snapshotId()), snapshot));
    }

    /** The engine has landed, or will not try again. */
    void noteEnd(TableId table, CommitRequest request) {
        change(request)
                .map(snapshot -> lastLosses.asMap().remove(new Contender(table, snapshot.snapshotId())))
                .filter(Loss::hasTurn)
                .ifPresent(_ -> pause(table, Duration.ZERO));
    }

    private void noteConflict(Contender contender, Snapshot snapshot) {
        Loss last = lastLosses.getIfPresent(contender);
        long now = nanos.getAsLong();
        Duration attempt = Duration.ofNanos(last == null ? 0 : now - last.atNanos());
        int turns = last == null ? 0 : last.turns();
        // With the same number, the head had not moved, so it is no race that it loses.
        boolean getsTurn = last != null
                && snapshot.sequenceNumber() > last.sequenceNumber()
                && turns < MOST_TURNS
                && attempt.compareTo(LONGEST_PAUSE.multipliedBy(2)) < 0
                && catalog.has(Change.ENGINES_TURNS);
        lastLosses.put(contender, new Loss(snapshot.sequenceNumber(), now, getsTurn ? turns + 1 : turns, getsTurn));
        if (getsTurn) {
            pause(
                    contender.table(),
                    Comparators.min(LONGEST_PAUSE, attempt.multipliedBy(3).plus(SLACK)));
        } else if (last != null && last.hasTurn()) {
            pause(contender.table(), Duration.ZERO);
        }
    }

    private void pause(TableId table, Duration duration) {
        WriterPause.tryToPause(time -> catalog.commits().pauseWriters(table, time), duration);
    }

    /** Appends come too often to hold writers up, and a table can let them land on any head. */
    private static Optional<Snapshot> change(CommitRequest request) {
        return request.updates(AddSnapshot.class).stream()
                .map(AddSnapshot::snapshot)
                .filter(snapshot -> !DataOperations.APPEND.equals(snapshot.operation()) && request.assertsMain())
                .findFirst();
    }
}
