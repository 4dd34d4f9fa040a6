package io.tallyhouse.postgres.session;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import io.tallyhouse.postgres.copy.CopyCommand;
import io.tallyhouse.postgres.copy.CopyFormat;
import io.tallyhouse.postgres.types.LoadedValues;
import io.tallyhouse.postgres.types.PgColumn;
import io.tallyhouse.postgres.wire.BackendWriter;
import io.tallyhouse.postgres.wire.CopyInput;
import io.tallyhouse.postgres.wire.FormatCodes;
import io.tallyhouse.postgres.wire.PgSocket;
import io.tallyhouse.postgres.wire.SqlState;
import io.tallyhouse.postgres.wire.SqlStateException;
import io.tallyhouse.query.engine.statement.StagedRows;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Carries the rows of a COPY between the client and the workers. */
record CopyTransfer(PgSession session, PgSocket socket, BackendWriter out) {
    private static final byte[] NOTHING = {};

    /** Returns how many rows there were. */
    long run(CopyCommand command) throws IOException, InterruptedException {
        if (PgStatement.of(command.query()).kind() != PgStatement.Kind.QUERY) {
            throw SqlState.FEATURE_NOT_SUPPORTED.because("COPY can send only the rows of a table or a query");
        }
        return command.loads() ? load(command) : send(command);
    }

    private long send(CopyCommand command) throws IOException, InterruptedException {
        CopyFormat format = command.format();
        FormatCodes codes = new FormatCodes(List.of(format.isBinary()));
        ZoneId zone = session.settings().timeZone();
        RowCursor cursor = session.workers().query(command.query(), List.of(), List.of());
        try {
            out.copyResponse(false, format.isBinary(), cursor.columns().size());
            byte[] start = format.start(Lists.transform(cursor.columns(), PgColumn::name));
            // Drivers expect a header line in a message of its own, and a binary header in that of the first row.
            byte[] prefix = format.isBinary() ? start : NOTHING;
            sendData(format.isBinary() ? NOTHING : start);
            long rows = 0;
            for (; cursor.advance(); rows++, prefix = NOTHING) {
                session.workers().stopIfCancelled();
                sendData(Bytes.concat(prefix, format.write(cursor.encoded(codes, zone))));
            }
            sendData(Bytes.concat(prefix, format.end()));
            out.signal(BackendWriter.Signal.COPY_DONE);
            return rows;
        } finally {
            cursor.close();
        }
    }

    private void sendData(byte[] data) throws IOException, InterruptedException {
        if (data.length > 0) {
            try (var _ = session.reserveForRow(data.length)) {
                out.copyData(data);
                out.flushIfFull();
            }
        }
    }

    private long load(CopyCommand command) throws IOException, InterruptedException {
        List<PgColumn> columns = session.workers().describe(command.query(), List.of());
        CopyInput in = new CopyInput(socket, session.workers()::stopIfCancelled);
        try (var _ = session.reserve()
                .apply(StagedRows.memoryBytes(columns.size(), Long.MAX_VALUE) + CopyFormat.MAX_ROW_BYTES)) {
            StagedRows rows = session.workers()
                    .stage(
                            command.table().orElseThrow().with(Lists.transform(columns, PgColumn::name)),
                            Lists.transform(columns, column -> List.of(LoadedValues.form(column.type()))));
            out.copyResponse(true, command.format().isBinary(), columns.size());
            out.flush();
            receive(in, command.format(), columns, rows);
            return session.workers().insert(rows, 1);
        } finally {
            in.skipMessage();
        }
    }

    private static void receive(CopyInput in, CopyFormat format, List<PgColumn> columns, StagedRows rows)
            throws IOException, InterruptedException {
        long number = 1;
        try {
            format.skipStart(in);
            for (List<Optional<byte[]>> row = format.read(in, columns.size());
                    !row.isEmpty();
                    row = format.read(in, columns.size())) {
                List<@Nullable ByteBuffer> texts = new ArrayList<>(row.size());
                for (Optional<byte[]> value : row) {
                    texts.add(
                            value.isEmpty()
                                    ? null
                                    : LoadedValues.text(
                                            columns.get(texts.size()).type(),
                                            rows.columns().get(texts.size()),
                                            format.isBinary(),
                                            value.get()));
                }
                rows.add(texts);
                number++;
            }
        } catch (SqlStateException problem) {
            throw problem.state().because("%s, at row %d of the COPY".formatted(problem.getMessage(), number));
        }
    }
}
