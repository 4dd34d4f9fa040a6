package io.tallyhouse.postgres.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Writes the server's messages. They wait here until a flush. */
public final class BackendWriter {
    /** The messages that have no body. */
    public enum Signal {
        PARSE_COMPLETE('1'),
        BIND_COMPLETE('2'),
        CLOSE_COMPLETE('3'),
        COPY_DONE('c'),
        EMPTY_QUERY('I'),
        NO_DATA('n'),
        PORTAL_SUSPENDED('s');

        private final char type;

        Signal(char type) {
            this.type = type;
        }
    }

    public record FieldDescription(String name, int oid, int length, int modifier, boolean isBinary) {}

    /** PostgreSQL's own words. */
    public static final String STALE_PLAN = "cached plan must not change result type";

    private static final int FULL_BYTES = 64 << 10;
    private static final int MAX_ERROR_CHARS = 4_000;
    private static final int CLEARTEXT_PASSWORD = 3;

    private final PgSocket socket;
    private ByteBuf out = Unpooled.buffer();

    public BackendWriter(PgSocket socket) {
        this.socket = socket;
    }

    public void flush() throws IOException, InterruptedException {
        ByteBuf full = out;
        out = Unpooled.buffer();
        socket.write(full);
    }

    public void flushIfFull() throws IOException, InterruptedException {
        if (out.readableBytes() >= FULL_BYTES) {
            flush();
        }
    }

    public int unsentBytes() {
        return out.readableBytes();
    }

    /** Drops the messages that were written since so many bytes were unsent. Nothing may have been flushed meanwhile. */
    public void takeBackFrom(int unsentBytes) {
        out.writerIndex(unsentBytes);
    }

    public void signal(Signal signal) {
        message(signal.type, () -> {});
    }

    public void declineEncryption() {
        out.writeByte('N');
    }

    /** Says that the server speaks version 3.0, without these extensions. */
    public void negotiateVersion(List<String> unknownOptions) {
        message('v', () -> {
            out.writeInt(3 << 16).writeInt(unknownOptions.size());
            unknownOptions.forEach(this::string);
        });
    }

    public void askForPassword() {
        message('R', () -> out.writeInt(CLEARTEXT_PASSWORD));
    }

    public void authenticationOk() {
        message('R', () -> out.writeInt(0));
    }

    /** @param key a process id and then a secret, as a cancel request repeats them */
    public void backendKey(long key) {
        message('K', () -> out.writeLong(key));
    }

    public void parameterStatus(String name, String value) {
        message('S', () -> List.of(name, value).forEach(this::string));
    }

    /** A message that tells the client nothing new. It does not wait here. */
    public ByteBuf probe() {
        BackendWriter apart = new BackendWriter(socket);
        apart.parameterStatus("server_encoding", "UTF8");
        return apart.out;
    }

    public void readyForQuery(char transactionStatus) {
        message('Z', () -> out.writeByte(transactionStatus));
    }

    public void parameterDescription(List<Integer> oids) {
        message('t', () -> counted(oids, out::writeInt));
    }

    public void rowDescription(List<FieldDescription> fields) {
        message(
                'T',
                () -> counted(fields, field -> {
                    string(field.name());
                    out.writeInt(0)
                            .writeShort(0)
                            .writeInt(field.oid())
                            .writeShort(field.length())
                            .writeInt(field.modifier())
                            .writeShort(field.isBinary() ? 1 : 0);
                }));
    }

    public void dataRow(List<Optional<byte[]>> values) {
        message(
                'D',
                () -> counted(
                        values,
                        value -> value.ifPresentOrElse(
                                bytes -> out.writeInt(bytes.length).writeBytes(bytes), () -> out.writeInt(-1))));
    }

    /** @param isIn whether the client is to send the rows */
    public void copyResponse(boolean isIn, boolean isBinary, int columns) {
        int format = isBinary ? 1 : 0;
        message(isIn ? 'G' : 'H', () -> {
            out.writeByte(format);
            counted(Collections.nCopies(columns, format), out::writeShort);
        });
    }

    public void copyData(byte[] data) {
        message('d', () -> out.writeBytes(data));
    }

    public void commandComplete(String tag) {
        message('C', () -> string(tag));
    }

    public void warning(String message) {
        report('N', "WARNING", SqlState.WARNING.because(message));
    }

    public void error(SqlStateException error) {
        report('E', "ERROR", error);
    }

    /** The connection ends after it. */
    public void fatal(SqlStateException error) {
        report('E', "FATAL", error);
    }

    private void report(char type, String severity, SqlStateException report) {
        message(type, () -> {
            List.of(
                            "S" + severity,
                            "V" + severity,
                            "C" + report.state().code(),
                            "M" + Ascii.truncate(report.getMessage(), MAX_ERROR_CHARS, "..."))
                    .forEach(this::string);
            if (report.getMessage().equals(STALE_PLAN)) {
                // By this routine's name, drivers know to prepare the statement again.
                string("RRevalidateCachedQuery");
            }
            string("");
        });
    }

    private <T> void counted(List<T> items, Consumer<T> each) {
        out.writeShort(items.size());
        items.forEach(each);
    }

    private void message(char type, Runnable body) {
        int start = out.writeByte(type).writerIndex();
        out.writeInt(0);
        body.run();
        out.setInt(start, out.writerIndex() - start);
    }

    /** A NUL in a user's text would end the string, and make the rest another field. */
    private void string(String text) {
        out.writeBytes(text.replace("\0", "\\0").getBytes(UTF_8)).writeByte(0);
    }
}
