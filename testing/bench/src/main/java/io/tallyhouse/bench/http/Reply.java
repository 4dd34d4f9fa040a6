package io.tallyhouse.bench.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.ByteStreams;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/**
 * What came of one request. The two statuses below 100 are ours.
 *
 * @param waitedNanos for a connection, in the generator
 */
@SuppressWarnings("ArrayRecordComponent")
public record Reply(
        int status,
        @Nullable String leader,
        @Nullable String receipt,
        @Nullable String homeGroups,
        boolean gzipped,
        byte[] body,
        long waitedNanos) {
    private static final int NOT_SENT = 1;
    private static final int LOST = 2;

    /** It certainly did not reach the server. */
    public static Reply notSent(long waitedNanos) {
        return new Reply(NOT_SENT, null, null, null, false, new byte[0], waitedNanos);
    }

    /** It was sent, and the connection broke or stayed silent. */
    static Reply lost(long waitedNanos) {
        return new Reply(LOST, null, null, null, false, new byte[0], waitedNanos);
    }

    /** The body, decompressed if need be. */
    public byte[] content() {
        if (!gzipped) {
            return body;
        }
        try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(body), Math.max(1, body.length))) {
            // The trailer has the length, which spares copying a history of 600 KB twice.
            int length = ByteBuffer.wrap(body).order(ByteOrder.LITTLE_ENDIAN).getInt(body.length - Integer.BYTES);
            byte[] content = new byte[length];
            ByteStreams.readFully(in, content);
            if (in.read() >= 0) {
                throw new IOException("the reply is longer than its trailer says");
            }
            return content;
        } catch (IOException damaged) {
            throw new UncheckedIOException(damaged);
        }
    }

    public boolean isSuccess() {
        return status == 200;
    }

    public boolean isUnknown() {
        return status == LOST || status >= 500;
    }

    public boolean isFromServer() {
        return status >= 100;
    }

    public String text() {
        return new String(content(), UTF_8);
    }

    public String kind() {
        if (isFromServer()) {
            return "HTTP " + status;
        }
        return isUnknown() ? "no reply" : "not sent";
    }
}
