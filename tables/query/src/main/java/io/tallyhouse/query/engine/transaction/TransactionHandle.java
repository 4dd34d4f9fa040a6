package io.tallyhouse.query.engine.transaction;

import com.google.common.collect.Iterables;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.query.engine.Ticker;
import io.tallyhouse.query.engine.scan.PinnedTable;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/**
 * A connection's side of its transaction: it keeps the state between statements, and the state's pins alive. Nothing else
 * knows of the transaction, so forgetting the state undoes it.
 */
public final class TransactionHandle {
    /** A tenth of a pin's lease. */
    private static final Duration RENEWAL_INTERVAL = Duration.ofMinutes(1);

    /** To forget one can cause only a needless conflict. */
    private static final int MAX_QUERY_IDS = 64;

    private final Tenant tenant;
    private volatile TransactionState state = TransactionToken.FRESH;
    private Optional<Ticker> renewals = Optional.empty();

    public TransactionHandle(Tenant tenant) {
        this.tenant = tenant;
    }

    /** To send with the next statement. */
    public String token() {
        return TransactionToken.of(state);
    }

    /** Takes the token in a statement's result. */
    public void advanceTo(String token) {
        state = TransactionToken.parse(token);
        if (renewals.isEmpty() && state.getPinsCount() > 0) {
            renewals = Optional.of(new Ticker(RENEWAL_INTERVAL, RENEWAL_INTERVAL, this::renewPins));
        }
    }

    /** Empty if COMMIT would change nothing. */
    public Optional<WrittenTable> writes() {
        return state.hasWritten() ? Optional.of(state.getWritten()) : Optional.empty();
    }

    /** The snapshots stay, and so does the record of what was read, since the client has seen those rows. */
    public void rollBackTo(Optional<WrittenTable> writes) {
        TransactionState.Builder earlier = state.toBuilder().clearWritten();
        writes.ifPresent(earlier::setWritten);
        state = earlier.build();
    }

    /** Lets go of the snapshots, which would not show that statement's change. What was read in them still counts. */
    public void renewSnapshotsAfter(String committedQueryId) {
        TransactionState.Builder kept = TransactionToken.FRESH.toBuilder();
        kept.putAllReads(state.getReadsMap().values().stream()
                .collect(Collectors.toMap(
                        RowsRead::getTableUuid,
                        read -> read.toBuilder().clearFilters().build(),
                        BinaryOperator.minBy(Comparator.comparingLong(RowsRead::getSnapshotId)))));
        kept.addCommittedQueryIds(committedQueryId)
                .addAllCommittedQueryIds(Iterables.limit(state.getCommittedQueryIdsList(), MAX_QUERY_IDS - 1));
        reset();
        state = kept.build();
    }

    /** Begins afresh. The client need not wait while the pins are released. */
    public void reset() {
        Collection<String> pinIds = state.getPinsMap().values();
        state = TransactionToken.FRESH;
        renewals.ifPresent(ticker -> Thread.startVirtualThread(() -> {
            ticker.close();
            pinIds.forEach(pinId -> PinnedTable.releaseQuietly(tenant, pinId));
        }));
        renewals = Optional.empty();
    }

    /** A pin that has ended fails the next statement that needs it. */
    private void renewPins() {
        for (String pinId : state.getPinsMap().values()) {
            var _ = PinnedTable.isAlive(tenant, pinId);
        }
    }
}
