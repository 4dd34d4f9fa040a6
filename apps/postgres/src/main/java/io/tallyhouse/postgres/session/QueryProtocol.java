package io.tallyhouse.postgres.session;

import com.google.common.collect.Lists;
import io.tallyhouse.postgres.types.PgColumn;
import io.tallyhouse.postgres.types.PgType;
import io.tallyhouse.postgres.wire.BackendWriter;
import io.tallyhouse.postgres.wire.BackendWriter.Signal;
import io.tallyhouse.postgres.wire.FormatCodes;
import io.tallyhouse.postgres.wire.FrontendMessage;
import io.tallyhouse.postgres.wire.PgSocket;
import java.io.IOException;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Answers the messages of the simple and the extended query protocol, one at a time. */
record QueryProtocol(PgSession session, PgSocket socket, BackendWriter out, InsertBatch batch) {
    private static final int MAX_HELD_REPLY_BYTES = 1 << 20;

    void answer(FrontendMessage message) throws IOException, InterruptedException {
        switch (message) {
            case FrontendMessage.SimpleQuery query -> runScript(query.script());
            case FrontendMessage.Parse parse -> {
                if (parse.name().isEmpty()) {
                    // If this one is refused, a later Bind must not find the one before.
                    session.statements().close("");
                }
                PreparedQuery prepared = PreparedQuery.of(parse);
                session.statements()
                        .put(
                                parse.name(),
                                prepared,
                                2L * parse.sql().length()
                                        + 8L * prepared.types().size());
                batch.notePrepared(parse.name());
                out.signal(Signal.PARSE_COMPLETE);
            }
            case FrontendMessage.Bind bind -> {
                PreparedQuery prepared = session.statements().get(bind.statement());
                Portal portal = new Portal(prepared, prepared.values(bind), bind.resultFormats());
                session.portals().put(bind.portal(), portal, portal.sizeBytes());
                out.signal(Signal.BIND_COMPLETE);
            }
            case FrontendMessage.Describe describe
            when describe.isPortal() -> describePortal(session.portals().get(describe.name()));
            case FrontendMessage.Describe describe ->
                describeStatement(session.statements().get(describe.name()));
            case FrontendMessage.Execute execute -> execute(session.portals().get(execute.portal()), execute.maxRows());
            case FrontendMessage.Close close -> {
                batch.land();
                (close.isPortal() ? session.portals() : session.statements()).close(close.name());
                out.signal(Signal.CLOSE_COMPLETE);
            }
            case FrontendMessage.Flush _ -> {
                batch.land();
                out.flush();
            }
            case FrontendMessage.Sync _ -> batch.land();
        }
        flushIfFull();
    }

    /** What the client is to be told: this problem, unless an earlier statement, which was still held, fails too. */
    RuntimeException firstOf(RuntimeException problem) {
        try {
            batch.land();
            return problem;
        } catch (RuntimeException earlier) {
            return earlier;
        }
    }

    private void flushIfFull() throws IOException, InterruptedException {
        if (batch.isEmpty() || out.unsentBytes() > MAX_HELD_REPLY_BYTES) {
            batch.land();
            out.flushIfFull();
        }
    }

    private void runScript(String script) throws IOException, InterruptedException {
        for (String sql : PgStatement.inScript(script)) {
            Portal portal = new Portal(new PreparedQuery(PgStatement.of(sql)), List.of(), FormatCodes.TEXT);
            try {
                if (portal.statement().returnsRows()) {
                    describePortal(portal);
                }
                execute(portal, 0);
                flushIfFull();
            } finally {
                portal.close();
            }
        }
        batch.land();
    }

    private void describeStatement(PreparedQuery prepared) {
        landBefore(prepared.statement());
        List<PgType> told = prepared.tellTypes(session.workers());
        out.parameterDescription(Lists.transform(told, PgType::oid));
        if (prepared.statement().kind() == PgStatement.Kind.QUERY) {
            Supplier<List<PgColumn>> columns =
                    () -> session.workers().describe(prepared.statement().sql(), told);
            describe(prepared, columns.get(), FormatCodes.TEXT, columns, 0);
        } else {
            describePortal(new Portal(prepared, List.of(), FormatCodes.TEXT));
        }
    }

    /** Describing a write runs nothing, and drivers do it for each row of a batch. */
    private void landBefore(PgStatement described) {
        if (described.returnsRows()) {
            batch.land();
        }
    }

    /** A query is run already here, since its Execute follows and one trip to a worker serves both. */
    private void describePortal(Portal portal) {
        landBefore(portal.statement());
        if (portal.statement().returnsRows() && session.run(portal) instanceof Portal.Rows rows) {
            PreparedQuery prepared = portal.prepared;
            List<Object> values = portal.parameters;
            describe(
                    prepared,
                    rows.cursor().columns(),
                    portal.formats,
                    () -> session.workers().describe(prepared.statement().sql(), prepared.types(), values),
                    portal.sizeBytes());
            portal.isDescribed = true;
        } else {
            out.signal(Signal.NO_DATA);
        }
    }

    /** @param again describes the statement anew with the same values, which take so many bytes */
    private void describe(
            PreparedQuery prepared,
            List<PgColumn> columns,
            FormatCodes formats,
            Supplier<List<PgColumn>> again,
            long bytes) {
        formats.requireFit(columns.size());
        prepared.describedAs(columns, again, () -> session.reserve().apply(bytes));
        out.rowDescription(IntStream.range(0, columns.size())
                .mapToObj(index -> columns.get(index).described(formats.isBinary(index)))
                .toList());
    }

    private void execute(Portal portal, int maxRows) throws IOException, InterruptedException {
        batch.holdOrLand(portal);
        switch (session.run(portal)) {
            case Portal.Copy copy -> {
                String tag = portal.statement().tag(new CopyTransfer(session, socket, out).run(copy.command()));
                portal.product = Optional.of(new Portal.Done(tag));
                out.commandComplete(tag);
            }
            case Portal.Done done when done.tag().isEmpty() -> out.signal(Signal.EMPTY_QUERY);
            case Portal.Done done -> out.commandComplete(done.tag());
            case Portal.Rows rows -> send(portal, rows.cursor(), maxRows > 0 ? maxRows : Long.MAX_VALUE);
        }
    }

    private void send(Portal portal, RowCursor cursor, long maxRows) throws IOException, InterruptedException {
        portal.formats.requireFit(cursor.columns().size());
        if (!portal.isDescribed) {
            portal.prepared.requireAsDescribed(cursor.columns());
        }
        try {
            sendRows(portal, cursor, maxRows);
        } catch (RuntimeException problem) {
            cursor.fail();
            throw problem;
        }
    }

    private void sendRows(Portal portal, RowCursor cursor, long maxRows) throws IOException, InterruptedException {
        ZoneId zone = session.settings().timeZone();
        for (long sent = 0; sent < maxRows; sent++) {
            session.workers().stopIfCancelled();
            if (!cursor.advance()) {
                out.commandComplete(portal.statement().tag(sent));
                return;
            }
            sendRow(cursor.encoded(portal.formats, zone));
        }
        out.signal(Signal.PORTAL_SUSPENDED);
    }

    private void sendRow(List<Optional<byte[]>> row) throws IOException, InterruptedException {
        long bytes = 0;
        for (Optional<byte[]> value : row) {
            bytes += value.isPresent() ? value.get().length : 0;
        }
        try (var _ = session.reserveForRow(bytes)) {
            out.dataRow(row);
            out.flushIfFull();
        }
    }
}
