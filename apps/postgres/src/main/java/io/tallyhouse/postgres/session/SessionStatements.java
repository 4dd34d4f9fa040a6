package io.tallyhouse.postgres.session;

import io.tallyhouse.postgres.wire.FormatCodes;
import io.tallyhouse.postgres.wire.SqlState;
import io.tallyhouse.query.engine.syntax.SettingChange;
import io.tallyhouse.query.engine.syntax.SqlTokens;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Runs a statement about the connection itself: its transaction, settings, cursors or prepared statements. */
record SessionStatements(PgSession session, SqlTokens tokens) {
    static boolean includes(SqlTokens statement) {
        return statement.peek("BEGIN", "START", "COMMIT", "END", "ROLLBACK", "ABORT", "SAVEPOINT", "RELEASE")
                || statement.peek(
                        "SET", "RESET", "USE", "DECLARE", "FETCH", "MOVE", "CLOSE", "DEALLOCATE", "DISCARD", "UNLISTEN")
                || (statement.peek("SHOW")
                        && !statement.peek("SHOW TABLES", "SHOW VIEWS", "SHOW SCHEMAS", "SHOW NAMESPACES"));
    }

    Portal.Product run(Portal portal) {
        String verb = portal.statement().verb();
        if (verb.matches("SET|RESET|USE")) {
            set();
            return new Portal.Done(verb);
        }
        tokens.expect(verb);
        return switch (verb) {
            case "SHOW" -> new Portal.Rows(show());
            case "FETCH" -> new Portal.Rows(fetch());
            case "MOVE" ->
                new Portal.Done(portal.statement()
                        .tag(Stream.generate(fetch()::advance)
                                .takeWhile(hasRow -> hasRow)
                                .count()));
            case "DECLARE" -> new Portal.Done(declare(portal.parameters));
            case "CLOSE" -> new Portal.Done("CLOSE CURSOR" + close(session.portals()));
            case "DEALLOCATE" -> new Portal.Done(verb + close(session.statements()));
            case "UNLISTEN" -> new Portal.Done(verb);
            case "DISCARD" -> new Portal.Done(discard());
            default -> new Portal.Done(control(verb));
        };
    }

    private String control(String verb) {
        TransactionBlock transaction = session.transaction();
        var _ = tokens.accept("TRANSACTION") || tokens.accept("WORK");
        switch (verb) {
            case "BEGIN", "START" -> {
                setModes("");
                transaction.begin();
                return "BEGIN";
            }
            case "COMMIT", "END" -> {
                tokens.expectEnd();
                return transaction.commit(session.workers()::commit) ? "COMMIT" : "ROLLBACK";
            }
            case "SAVEPOINT" -> transaction.savepoint(lastName());
            case "RELEASE" -> transaction.release(savepoint());
            default -> {
                if (tokens.accept("TO")) {
                    long number = transaction.rollBackTo(savepoint());
                    // They may show rows that have been undone.
                    session.portals().closeAll(cursor -> cursor.savepointsBefore >= number);
                } else {
                    tokens.expectEnd();
                    transaction.rollBack();
                }
                return "ROLLBACK";
            }
        }
        return verb;
    }

    private void set() {
        if (tokens.accept("SET TRANSACTION")) {
            setModes("");
        } else if (tokens.accept("SET SESSION CHARACTERISTICS AS TRANSACTION")) {
            setModes("default_");
        } else if (tokens.accept("RESET ALL")) {
            tokens.expectEnd();
            session.settings().resetAll();
        } else {
            boolean isLocal = tokens.accept("SET LOCAL");
            session.settings()
                    .set(
                            SettingChange.read(isLocal ? SqlTokens.of("SET " + tokens.text()) : tokens)
                                    .orElseThrow(),
                            isLocal);
        }
    }

    private void setModes(String prefix) {
        while (!tokens.isEmpty()) {
            if (tokens.accept("ISOLATION LEVEL")) {
                setMode(
                        prefix + SessionSettings.ISOLATION,
                        tokens.until(",", "READ ONLY", "READ WRITE", "NOT", "DEFERRABLE")
                                .text());
            } else if (tokens.accept("READ ONLY")) {
                setMode(prefix + SessionSettings.READ_ONLY, "on");
            } else if (tokens.accept("READ WRITE")) {
                setMode(prefix + SessionSettings.READ_ONLY, "off");
            } else if (!tokens.accept(",") && !tokens.accept("NOT DEFERRABLE") && !tokens.accept("DEFERRABLE")) {
                throw tokens.unexpected("ISOLATION LEVEL, READ ONLY or READ WRITE");
            }
        }
    }

    private void setMode(String name, String value) {
        session.settings().set(new SettingChange(name, Optional.of(value)), false);
    }

    private RowCursor show() {
        String name = tokens.accept("TIME ZONE")
                ? SettingChange.TIME_ZONE
                : tokens.accept("TRANSACTION ISOLATION LEVEL") ? SessionSettings.ISOLATION : lastName();
        tokens.expectEnd();
        return RowCursor.ofText(name, session.settings().get(name));
    }

    private String declare(List<Object> parameters) {
        String name = name();
        List.of("INSENSITIVE", "ASENSITIVE", "NO SCROLL").forEach(tokens::accept);
        if (tokens.peek("SCROLL", "BINARY")) {
            throw SqlState.FEATURE_NOT_SUPPORTED.because("a cursor cannot be " + tokens.value());
        }
        tokens.expect("CURSOR");
        boolean isHeld = !tokens.accept("WITHOUT HOLD") && tokens.accept("WITH HOLD");
        tokens.expect("FOR");
        PgStatement query = PgStatement.of(tokens.text());
        if (query.kind() != PgStatement.Kind.QUERY) {
            throw tokens.unexpected("a query");
        }
        if (!isHeld) {
            session.transaction().requireOpen("a cursor without WITH HOLD");
        }
        Portal cursor = new Portal(new PreparedQuery(query), parameters, FormatCodes.TEXT);
        session.portals().put(name, cursor, cursor.sizeBytes());
        try {
            session.run(cursor);
        } catch (RuntimeException failed) {
            session.portals().close(name);
            throw failed;
        }
        cursor.isHeld = isHeld;
        cursor.savepointsBefore = session.transaction().savepointsMade();
        return "DECLARE CURSOR";
    }

    private RowCursor fetch() {
        tokens.accept("FORWARD");
        if (tokens.peek("PRIOR", "FIRST", "LAST", "ABSOLUTE", "RELATIVE", "BACKWARD", "-", "0")) {
            throw SqlState.FEATURE_NOT_SUPPORTED.because("a cursor moves only forwards, by a number of rows");
        }
        boolean isCounted = !tokens.accept("NEXT") && tokens.text().matches("(?s)\\d.*");
        long count = isCounted ? tokens.number() : tokens.accept("ALL") ? Long.MAX_VALUE : 1;
        var _ = tokens.accept("FROM") || tokens.accept("IN");
        Portal cursor = session.portals().get(lastName());
        if (cursor.statement().kind() == PgStatement.Kind.QUERY && session.run(cursor) instanceof Portal.Rows rows) {
            return rows.cursor().next(count);
        }
        throw SqlState.INVALID_CURSOR_NAME.because("that portal is not a query's");
    }

    /** Returns the end of the reply's tag. */
    private String close(SessionObjects<?> objects) {
        tokens.accept("PREPARE");
        if (tokens.accept("ALL")) {
            tokens.expectEnd();
            objects.closeAll(_ -> true);
            return " ALL";
        }
        String name = lastName();
        var _ = objects.get(name);
        objects.close(name);
        return "";
    }

    private String discard() {
        tokens.expect("ALL");
        tokens.expectEnd();
        session.closeObjects();
        session.settings().resetAll();
        return "DISCARD ALL";
    }

    private String savepoint() {
        tokens.accept("SAVEPOINT");
        return lastName();
    }

    private String lastName() {
        String name = name();
        tokens.expectEnd();
        return name;
    }

    private String name() {
        return String.join(".", tokens.name().folded());
    }
}
