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
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import org.apache.iceberg.catalog.TableIdentifier;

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
     * Runs DDL, which commits by itself. The snapshots would not show its change, so later statements take new ones. What
     * was read in the old ones still counts, and so does what the DDL reads.
     *
     * @param submit takes the token to send
     */
    public QueryStatus.Result runAlone(Function<String, Query> submit, Function<Query, QueryStatus.Result> await) {
        List<RowsRead> named = state.getReadsMap().values().stream()
                .filter(this::stillHasItsName)
                .toList();
        try {
            Query ddl = submit.apply(TransactionToken.of(
                    TransactionToken.FRESH.toBuilder().setCommitsByItself(true).build()));
            state = state.toBuilder().addCommittedQueryIds(ddl.id()).build();
            QueryStatus.Result result = await.apply(ddl);
            dropSnapshots(named, Strings.nullToEmpty(result.transaction()));
            return result;
        } catch (RequestException failed) {
            if (failed.failure() == Failure.UNKNOWN) {
                dropSnapshots(named, "");
            }
            throw failed;
        }
    }

    private void dropSnapshots(List<RowsRead> namedBefore, String tokenOfDdl) {
        Map<String, RowsRead> earliest = new HashMap<>();
        for (RowsRead read : Iterables.concat(
                state.getReadsMap().values(),
                TransactionToken.parse(tokenOfDdl).getReadsMap().values())) {
            RowsRead.Builder whole = read.toBuilder().clearFilters();
            if (namedBefore.contains(read) && !stillHasItsName(read)) {
                whole.clearName();
            }
            earliest.merge(
                    read.getTableUuid(),
                    whole.build(),
                    BinaryOperator.minBy(Comparator.comparingLong(RowsRead::getSnapshotId)));
        }
        List<String> queryIds = state.getCommittedQueryIdsList();
        TransactionState kept = TransactionToken.FRESH.toBuilder()
                .putAllReads(earliest)
                .setHasUnknownReads(state.getHasUnknownReads() || tokenOfDdl.isEmpty())
                .addAllCommittedQueryIds(Iterables.skip(queryIds, Math.max(0, queryIds.size() - MAX_QUERY_IDS)))
                .build();
        reset();
        state = kept;
    }

    private boolean stillHasItsName(RowsRead read) {
        if (read.getNameCount() == 0) {
            return false;
        }
        TableIdentifier name = TableIdentifier.of(read.getNameList().toArray(String[]::new));
        try {
            return tenant.rest()
                    .get(tenant.route(name).to("head"))
                    .required("table-uuid")
                    .asText()
                    .equals(read.getTableUuid());
        } catch (RequestException failed) {
            if (failed.failure() != Failure.NO_SUCH_TABLE && failed.failure() != Failure.NO_SUCH_NAMESPACE) {
                state = state.toBuilder().setHasUnknownReads(true).build();
            }
            return false;
        }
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
