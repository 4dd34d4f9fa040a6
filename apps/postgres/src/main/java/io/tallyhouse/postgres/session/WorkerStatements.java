package io.tallyhouse.postgres.session;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import io.tallyhouse.client.Queries;
import io.tallyhouse.client.Query;
import io.tallyhouse.client.QueryStatus;
import io.tallyhouse.client.ResultPages;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.model.upgrade.Gate;
import io.tallyhouse.postgres.types.ParameterValues;
import io.tallyhouse.postgres.types.PgColumn;
import io.tallyhouse.postgres.types.PgType;
import io.tallyhouse.postgres.wire.SqlState;
import io.tallyhouse.query.engine.statement.InsertTarget;
import io.tallyhouse.query.engine.statement.StagedRows;
import io.tallyhouse.query.engine.syntax.SettingChange;
import io.tallyhouse.query.service.DirectRoute;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/** Runs a connection's queries and writes through the HTTP routes, with the rights of whoever signed in. */
record WorkerStatements(
        Tenant tenant,
        SessionSettings settings,
        TransactionBlock transaction,
        PortMemory memory,
        DirectRoute direct,
        Gate gate,
        BooleanSupplier isCancelled) {
    private static final Duration LONGEST_DIRECT_READ = Duration.ofSeconds(2);
    private static final Duration CANCEL_CHECK = Duration.ofMillis(250);

    /**
     * A null that the client declared as text is text where that fits, or else {@code SELECT ?} would change its type from run to run.
     * Elsewhere it stands for a date or a number, as any other text can.
     */
    RowCursor query(String sql, List<PgType> types, List<?> parameters) {
        return withTextNulls(types, parameters, values -> query(sql, values));
    }

    List<PgColumn> describe(String sql, List<PgType> types, List<?> parameters) {
        return withTextNulls(types, parameters, values -> columns(sql, values));
    }

    private static <T> T withTextNulls(List<PgType> types, List<?> parameters, Function<List<?>, T> use) {
        List<?> typed = ParameterValues.withTextNulls(types, parameters);
        try {
            return use.apply(typed);
        } catch (RequestException refused) {
            if (refused.failure() != Failure.INVALID || typed.equals(parameters)) {
                throw refused;
            }
            return use.apply(parameters);
        }
    }

    private RowCursor query(String sql, List<?> parameters) {
        return directly(sql, parameters, false).orElseGet(() -> rows(submit(transaction.token(), sql, parameters)));
    }

    /** A transaction needs pins, and only a submitted query can be stopped before a direct read would have given up. */
    private Optional<RowCursor> directly(String sql, List<?> parameters, boolean describeOnly) {
        if (transaction.isOpen()
                || (!settings.timeout().isZero() && settings.timeout().compareTo(LONGEST_DIRECT_READ) < 0)) {
            return Optional.empty();
        }
        return direct.read(
                        tenant, queries().submission(ParameterValues.fitted(sql, parameters), parameters, describeOnly))
                .map(page -> new ArrayDeque<>(List.of(page)))
                .map(pages -> new ResultCursor(tenant, () -> Optional.ofNullable(pages.poll()), () -> {}, memory));
    }

    private Query submit(String token, String sql, List<?> parameters) {
        if (transaction.isOpen()) {
            settings.noteQuery();
        }
        return NamedSubmissions.submit(queries(), token, ParameterValues.fitted(sql, parameters), parameters);
    }

    /** Returns how many rows it changed. */
    long write(PgStatement statement, List<?> parameters) {
        requireWritable(statement.verb());
        if (statement.verb().equals("CREATE INDEX")) {
            // It changes no answer, and pandas sends one unasked, after it has dropped the table's former rows.
            return 0;
        }
        try {
            return writeWhole(statement, parameters);
        } catch (RequestException refused) {
            List<InsertParts.Part> parts =
                    refused.failure() == Failure.TOO_LARGE ? InsertParts.of(statement.sql(), parameters) : List.of();
            if (parts.size() < 2) {
                throw refused;
            }
            return transaction.atomically(() -> insert(parts), this::commit);
        }
    }

    boolean canStage() {
        return gate.has(Change.STAGED_ROWS);
    }

    StagedRows stage(InsertTarget target, List<List<String>> forms) {
        gate.require(Change.STAGED_ROWS);
        requireWritable("INSERT");
        // A transaction knows the columns of its own snapshot.
        InsertTarget named = target.columns().isEmpty() && transaction.isOpen()
                ? target.with(Lists.transform(describe(target.shape(), List.of()), PgColumn::name))
                : target;
        return new StagedRows(tenant, settings.get(SettingChange.NAMESPACE), named, forms);
    }

    /** @param statements how many of the client's it stands for */
    long insert(StagedRows rows, int statements) {
        long added = writeWhole(PgStatement.of(rows.finish(gate.has(Change.STAGED_COLUMN_IDS))), List.of());
        for (int more = 1; more < statements && !transaction.isOpen(); more++) {
            transaction.wrote();
        }
        return added;
    }

    private void requireWritable(String verb) {
        if (settings.get(SessionSettings.READ_ONLY).equals("on")) {
            throw SqlState.READ_ONLY_SQL_TRANSACTION.because(
                    "cannot run %s in a read-only transaction".formatted(verb));
        }
    }

    private long writeWhole(PgStatement statement, List<?> parameters) {
        if (transaction.isOpen() && (statement.changesRows() || statement.verb().equals("TRUNCATE"))) {
            return rowsChanged(submit(transaction.token(), statement.sql(), parameters));
        }
        if (transaction.holdsWrites()) {
            throw SqlState.ACTIVE_SQL_TRANSACTION.because(
                    "%s cannot be undone, so it is refused in a transaction that has changed rows; commit first"
                            .formatted(statement.verb()));
        }
        try {
            long rows = rowsIn(transaction.runAlone(
                    statement.sql(), token -> submit(token, statement.sql(), parameters), this::await));
            if (rows > 0 || !statement.changesRows()) {
                transaction.wrote();
            }
            return rows;
        } catch (RequestException failed) {
            if (failed.failure() == Failure.UNKNOWN) {
                transaction.wrote();
            }
            throw failed;
        }
    }

    private long insert(List<InsertParts.Part> parts) {
        Stopwatch running = Stopwatch.createStarted();
        long rows = 0;
        for (InsertParts.Part part : parts) {
            if (isLate(running)) {
                throw SqlState.QUERY_CANCELED.because("the statement was cancelled by statement_timeout");
            }
            rows += rowsChanged(submit(transaction.token(), part.sql(), part.parameters()));
        }
        return rows;
    }

    /** Lands the transaction's writes as one commit. As a query, that happens once even if its worker dies. */
    void commit() {
        await(NamedSubmissions.submit(queries(), transaction.token(), "COMMIT", List.of()));
    }

    /** A null for text would make {@code SELECT $1} a number. Empty text does not, but a LIMIT refuses it. */
    List<PgColumn> describe(String sql, List<PgType> types) {
        try {
            return columns(
                    sql,
                    Lists.transform(
                            types, type -> ParameterValues.isUntyped(type) ? "" : ParameterValues.nullOf(type)));
        } catch (RequestException refused) {
            if (refused.failure() != Failure.INVALID || types.stream().noneMatch(ParameterValues::isUntyped)) {
                throw refused;
            }
            return columns(sql, Lists.transform(types, ParameterValues::nullOf));
        }
    }

    void stopIfCancelled() {
        if (isCancelled.getAsBoolean()) {
            throw SqlState.QUERY_CANCELED.because("the statement was cancelled");
        }
    }

    private List<PgColumn> columns(String sql, List<?> parameters) {
        RowCursor none = directly(sql, parameters, true)
                .orElseGet(() -> rows(queries()
                        .inTransaction(transaction.token())
                        .describe(ParameterValues.fitted(sql, parameters), parameters)));
        List<PgColumn> columns = none.columns();
        none.close();
        return columns;
    }

    private RowCursor rows(Query query) {
        if (transaction.isOpen()) {
            // Its next statement needs the token that comes with this one's end.
            transaction.advance(await(query));
        }
        Stopwatch running = Stopwatch.createStarted();
        ResultPages pages = query.pages(CANCEL_CHECK, _ -> cancelIfDue(query, running));
        return new ResultCursor(tenant, () -> reportingACancel(query, running, pages::next), pages::abandon, memory);
    }

    private long rowsChanged(Query write) {
        QueryStatus.Result result = await(write);
        transaction.advance(result);
        return rowsIn(result);
    }

    private static long rowsIn(QueryStatus.Result result) {
        return Objects.requireNonNullElse(result.rowsChanged(), 0L);
    }

    private Queries queries() {
        stopIfCancelled();
        return tenant.queries()
                .in(settings.get(SettingChange.NAMESPACE))
                .inTimeZone(settings.timeZone().getId());
    }

    private QueryStatus.Result await(Query query) {
        Stopwatch running = Stopwatch.createStarted();
        try {
            return reportingACancel(query, running, () -> query.await(CANCEL_CHECK, _ -> cancelIfDue(query, running)));
        } catch (RequestException failed) {
            if (failed.failure() == Failure.INVALID && transaction.isOpen()) {
                Optional.ofNullable(query.status().error()).ifPresent(transaction::advance);
            }
            throw failed;
        }
    }

    private void cancelIfDue(Query query, Stopwatch running) {
        if (isCancelled.getAsBoolean() || isLate(running)) {
            cancel(query);
        }
    }

    private boolean isLate(Stopwatch running) {
        return !settings.timeout().isZero() && running.elapsed().compareTo(settings.timeout()) > 0;
    }

    private <T> T reportingACancel(Query query, Stopwatch running, Supplier<T> wait) {
        try {
            return wait.get();
        } catch (RequestException failed) {
            if (failed.failure() == Failure.CONFLICT && query.status().state().equals("cancelled")) {
                throw SqlState.QUERY_CANCELED.because(
                        "the statement was cancelled" + (isLate(running) ? " by statement_timeout" : ""));
            }
            throw failed;
        }
    }

    /** A write that has begun to commit goes on, and its client is told how it ended. */
    private static void cancel(Query query) {
        try {
            query.cancel();
        } catch (RequestException refused) {
            if (refused.failure() != Failure.CONFLICT) {
                throw refused;
            }
        }
    }
}
