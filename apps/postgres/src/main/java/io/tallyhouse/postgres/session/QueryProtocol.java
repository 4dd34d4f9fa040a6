package io.tallyhouse.postgres.session;

import com.google.common.collect.Lists;
import io.tallyhouse.postgres.types.PgColumn;
import io.tallyhouse.postgres.types.PgType;
import io.tallyhouse.postgres.wire.BackendWriter;
import io.tallyhouse.postgres.wire.BackendWriter.Signal;
import io.tallyhouse.postgres.wire.FormatCodes;
import io.tallyhouse.postgres.wire.FrontendMessage;
import io.tallyhouse.postgres.wire.SqlState;
import java.io.IOException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Answers the messages of the simple and the extended query protocol, one at a time. */
record QueryProtocol(PgSession session, BackendWriter out, boolean isFromJdbc) {
    private static final int MAX_ROW_BYTES = 64 << 20;
    private static final int UNCOUNTED_ROW_BYTES = 16 << 10;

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
                out.signal(Signal.PARSE_COMPLETE);
            }
            case FrontendMessage.Bind bind -> {
                PreparedQuery prepared = session.statements().get(bind.statement());
                Portal portal = new Portal(prepared, prepared.values(bind, isFromJdbc), bind.resultFormats());
                session.portals().put(bind.portal(), portal, portal.sizeBytes());
                out.signal(Signal.BIND_COMPLETE);
            }
            case FrontendMessage.Describe describe
            when describe.isPortal() -> describePortal(session.portals().get(describe.name()));
            case FrontendMessage.Describe describe ->
                describeStatement(session.statements().get(describe.name()));
            case FrontendMessage.Execute execute -> execute(session.portals().get(execute.portal()), execute.maxRows());
            case FrontendMessage.Close close -> {
                (close.isPortal() ? session.portals() : session.statements()).close(close.name());
                out.signal(Signal.CLOSE_COMPLETE);
            }
            case FrontendMessage.Flush _ -> out.flush();
            case FrontendMessage.Sync _ -> {}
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
                out.flushIfFull();
            } finally {
                portal.close();
            }
        }
    }

    private void describeStatement(PreparedQuery prepared) {
        out.parameterDescription(Lists.transform(prepared.types(), PgType::oid));
        if (prepared.statement().kind() == PgStatement.Kind.QUERY) {
            describe(
                    prepared,
                    session.workers().describe(prepared.statement().sql(), prepared.types()),
                    FormatCodes.TEXT);
        } else {
            describePortal(new Portal(prepared, List.of(), FormatCodes.TEXT));
        }
    }

    /** A query is run already here, since its Execute follows and one trip to a worker serves both. */
    private void describePortal(Portal portal) {
        if (portal.statement().returnsRows() && session.run(portal) instanceof Portal.Rows rows) {
            describe(portal.prepared, rows.cursor().columns(), portal.formats);
            portal.isDescribed = true;
        } else {
            out.signal(Signal.NO_DATA);
        }
    }

    private void describe(PreparedQuery prepared, List<PgColumn> columns, FormatCodes formats) {
        formats.requireFit(columns.size());
        prepared.describedAs(columns);
        out.rowDescription(IntStream.range(0, columns.size())
                .mapToObj(index -> columns.get(index).described(formats.isBinary(index)))
                .toList());
    }

    private void execute(Portal portal, int maxRows) throws IOException, InterruptedException {
        switch (session.run(portal)) {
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
            sendRow(encoded(cursor, portal.formats, zone));
        }
        out.signal(Signal.PORTAL_SUSPENDED);
    }

    /** As text a row can be far larger than its page, and it stays in memory until the client has read it. */
    private void sendRow(List<Optional<byte[]>> row) throws IOException, InterruptedException {
        long bytes = 0;
        for (Optional<byte[]> value : row) {
            bytes += value.isPresent() ? value.get().length : 0;
        }
        try (var _ = bytes > UNCOUNTED_ROW_BYTES ? session.reserve().apply(bytes) : null) {
            out.dataRow(row);
            out.flushIfFull();
        }
    }

    private static List<Optional<byte[]>> encoded(RowCursor cursor, FormatCodes formats, ZoneId zone) {
        List<Optional<byte[]>> values = new ArrayList<>();
        long bytes = 0;
        for (PgColumn column : cursor.columns()) {
            int index = values.size();
            values.add(Optional.ofNullable(cursor.value(index))
                    .map(value -> column.type().encode(value, formats.isBinary(index), zone)));
            bytes += values.getLast().map(value -> value.length).orElse(0);
            if (bytes > MAX_ROW_BYTES) {
                throw SqlState.PROGRAM_LIMIT_EXCEEDED.because("a row takes over %d MiB".formatted(MAX_ROW_BYTES >> 20));
            }
        }
        return values;
    }
}
