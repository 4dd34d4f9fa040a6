package io.tallyhouse.postgres.session;

import io.tallyhouse.client.Tenant;
import io.tallyhouse.postgres.copy.CopyCommand;
import io.tallyhouse.postgres.wire.BackendWriter;
import io.tallyhouse.postgres.wire.SqlState;
import io.tallyhouse.query.engine.syntax.SqlTokens;
import io.tallyhouse.query.engine.transaction.TransactionHandle;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** All that a connection keeps between its statements. None of it is on a worker. */
record PgSession(
        SessionSettings settings,
        TransactionBlock transaction,
        SessionObjects<PreparedQuery> statements,
        SessionObjects<Portal> portals,
        LongFunction<PortMemory.Reservation> reserve,
        WorkerStatements workers)
        implements AutoCloseable {
    private static final int UNCOUNTED_ROW_BYTES = 16 << 10;

    static PgSession open(
            Tenant tenant, SessionSettings settings, BackendWriter out, PortContext port, BooleanSupplier isCancelled) {
        LongFunction<PortMemory.Reservation> reserve = bytes -> port.memory().reserve(tenant, bytes);
        SessionObjects<Portal> portals = new SessionObjects<>(
                "cursor", SqlState.INVALID_CURSOR_NAME, SqlState.DUPLICATE_CURSOR, reserve, Portal::close);
        TransactionBlock transaction = new TransactionBlock(
                new TransactionHandle(tenant),
                new ReplacedTables(tenant, settings),
                settings,
                out,
                reserve,
                hasCommitted -> portals.closeAll(portal -> portal.endsWith(hasCommitted)));
        return new PgSession(
                settings,
                transaction,
                new SessionObjects<>(
                        "prepared statement",
                        SqlState.INVALID_SQL_STATEMENT_NAME,
                        SqlState.DUPLICATE_PREPARED_STATEMENT,
                        reserve,
                        PreparedQuery::forgetValues),
                portals,
                reserve,
                new WorkerStatements(
                        tenant, settings, transaction, port.memory(), port.direct(), port.gate(), isCancelled));
    }

    /** Runs the portal's statement, unless it has run. */
    Portal.Product run(Portal portal) {
        if (portal.product.isEmpty()) {
            PgStatement statement = portal.statement();
            if (!statement.verb().matches("|COMMIT|END|ROLLBACK|ABORT")) {
                transaction.requireUsable();
            }
            portal.product = Optional.of(
                    switch (statement.kind()) {
                        case EMPTY -> new Portal.Done("");
                        case QUERY ->
                            new Portal.Rows(workers.query(statement.sql(), portal.prepared.types(), portal.parameters));
                        case WRITE -> new Portal.Done(statement.tag(workers.write(statement, portal.parameters)));
                        case COPY -> new Portal.Copy(CopyCommand.read(SqlTokens.of(statement.sql())));
                        case SESSION -> new SessionStatements(this, SqlTokens.of(statement.sql())).run(portal);
                    });
        }
        return portal.product.get();
    }

    /** As text a row can be far larger than its page, and it stays in memory until the client has read it. */
    PortMemory.@Nullable Reservation reserveForRow(long bytes) {
        return bytes > UNCOUNTED_ROW_BYTES ? reserve.apply(bytes) : null;
    }

    @Override
    public void close() {
        transaction.abandon();
        closeObjects();
    }

    void closeObjects() {
        portals.closeAll(_ -> true);
        statements.closeAll(_ -> true);
    }
}
