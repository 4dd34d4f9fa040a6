package io.tallyhouse.query.engine.transaction;

import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import io.tallyhouse.client.Query;
import io.tallyhouse.client.QueryStatus;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.query.engine.Ticker;
import io.tallyhouse.query.engine.scan.PinnedTable;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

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

    /**
     * Runs DDL, which commits by itself. It reads the transaction's snapshots, and gives up only those of what it changes.
     *
     * @param submit takes the token to send
     */
    public QueryStatus.Result runAlone(Function<String, Query> submit, Function<Query, QueryStatus.Result> await) {
        try {
            Query ddl = submit.apply(TransactionToken.of(
                    state.toBuilder().setCommitsByItself(true).build()));
            QueryStatus.Result result = await.apply(ddl);
            if (Strings.isNullOrEmpty(result.transaction())) {
                loseTrack();
            } else {
                advancePast(ddl, TransactionToken.parse(result.transaction()));
            }
            return result;
        } catch (RequestException failed) {
            if (failed.failure() == Failure.UNKNOWN) {
                loseTrack();
            }
            throw failed;
        }
    }

    private void advancePast(Query ddl, TransactionState next) {
        List<String> outdated = state.getPinsMap().values().stream()
                .filter(pinId -> !next.getPinsMap().containsValue(pinId))
                .toList();
        List<String> queryIds = next.getCommittedQueryIdsList();
        advanceTo(TransactionToken.of(next.toBuilder()
                .clearCommitsByItself()
                .clearCommittedQueryIds()
                .addAllCommittedQueryIds(Iterables.skip(queryIds, Math.max(0, queryIds.size() + 1 - MAX_QUERY_IDS)))
                .addCommittedQueryIds(ddl.id())
                .build()));
        outdated.forEach(pinId -> PinnedTable.releaseQuietly(tenant, pinId));
    }

    /** DDL has not said what it read or changed, so no snapshot can be trusted and no later change checked. */
    private void loseTrack() {
        reset();
        state = state.toBuilder().setHasUnknownReads(true).build();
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
