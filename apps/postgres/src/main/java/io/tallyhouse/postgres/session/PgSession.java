package io.tallyhouse.postgres.session;

import io.tallyhouse.client.Tenant;
import io.tallyhouse.postgres.wire.BackendWriter;
import io.tallyhouse.postgres.wire.SqlState;
import io.tallyhouse.query.engine.syntax.SqlTokens;
import io.tallyhouse.query.engine.transaction.TransactionHandle;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;

/** All that a connection keeps between its statements. None of it is on a worker. */
record PgSession(
        SessionSettings settings,
        TransactionBlock transaction,
        SessionObjects<PreparedQuery> statements,
        SessionObjects<Portal> portals,
        LongFunction<PortMemory.Reservation> reserve,
        WorkerStatements workers)
        implements AutoCloseable {

    static PgSession open(
            Tenant tenant,
            SessionSettings settings,
            BackendWriter out,
            PortMemory memory,
            BooleanSupplier isCancelled) {
        LongFunction<PortMemory.Reservation> reserve = bytes -> memory.reserve(tenant, bytes);
        SessionObjects<Portal> portals = new SessionObjects<>(
                "cursor", SqlState.INVALID_CURSOR_NAME, SqlState.DUPLICATE_CURSOR, reserve, Portal::close);
        TransactionBlock transaction = new TransactionBlock(
                new TransactionHandle(tenant),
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
                        _ -> {}),
                portals,
                reserve,
                new WorkerStatements(tenant, settings, transaction, memory, isCancelled));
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
                        case SESSION -> new SessionStatements(this, SqlTokens.of(statement.sql())).run(portal);
                    });
        }
        return portal.product.get();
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
