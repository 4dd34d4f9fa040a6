package io.tallyhouse.s3.payload;

import io.tallyhouse.s3.S3Error;
import io.tallyhouse.s3.S3Exception;
import io.tallyhouse.s3.auth.SignatureChain;
import io.tallyhouse.s3.digest.Digests;
import java.io.IOException;
import java.io.InputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Removes {@code aws-chunked} framing. A chunk's bytes are passed on before its signature is checked, so that no chunk
 * is held in memory: they may be trusted only once the stream has ended without an exception.
 */
final class AwsChunkedStream extends BulkStream {
    private static final Pattern CHUNK_HEAD =
            Pattern.compile("(\\p{XDigit}{1,15})(?:;chunk-signature=(\\p{XDigit}{64}))?");
    private static final String TRAILER_SIGNATURE = "x-amz-trailer-signature";
    private static final int MAX_LINE_BYTES = 256;
    private static final int MAX_TRAILERS = 8;

    private final InputStream framed;
    private final @Nullable SignatureChain signatures;
    private final Map<String, String> trailers = new TreeMap<>();
    private final MessageDigest chunkHash = Digests.SHA256.start();
    private String chunkSignature = "";
    private long chunkRemainingBytes;
    private boolean ended;

    /** @param signatures null for a body whose chunks are unsigned */
    AwsChunkedStream(InputStream framed, @Nullable SignatureChain signatures) {
        this.framed = framed;
        this.signatures = signatures;
    }

    /** By lower-case name; filled when the stream ends. */
    Map<String, String> trailers() {
        return trailers;
    }

    @Override
    public int readSome(byte[] target, int offset, int length) throws IOException {
        if (!ended && chunkRemainingBytes == 0) {
            beginChunk();
        }
        if (ended) {
            return -1;
        }
        int count = framed.read(target, offset, (int) Math.min(length, chunkRemainingBytes));
        if (count < 0) {
            throw malformed("it ends inside a chunk");
        }
        if (signatures != null) {
            chunkHash.update(target, offset, count);
        }
        chunkRemainingBytes -= count;
        if (chunkRemainingBytes == 0) {
            if (!readLine().isEmpty()) {
                throw malformed("a chunk is longer than it says");
            }
            verifyChunk();
        }
        return count;
    }

    private void beginChunk() throws IOException {
        Matcher head = CHUNK_HEAD.matcher(readLine());
        if (!head.matches()) {
            throw malformed("expected a chunk's size");
        }
        chunkRemainingBytes = Long.parseLong(head.group(1), 16);
        chunkSignature = Objects.requireNonNullElse(head.group(2), "");
        if (chunkRemainingBytes == 0) {
            verifyChunk();
            readTrailers();
            if (framed.read() >= 0) {
                throw malformed("bytes follow its end");
            }
            ended = true;
        }
    }

    private void verifyChunk() {
        if (signatures != null) {
            signatures.verifyChunk(HexFormat.of().formatHex(chunkHash.digest()), chunkSignature);
        }
    }

    private void readTrailers() throws IOException {
        for (String line = readLine(); !line.isEmpty(); line = readLine()) {
            int colon = line.indexOf(':');
            if (colon < 0
                    || trailers.size() == MAX_TRAILERS
                    || trailers.put(
                                    line.substring(0, colon).toLowerCase(Locale.ROOT),
                                    line.substring(colon + 1).trim())
                            != null) {
                throw malformed("a trailer is malformed or repeated, or there are too many");
            }
        }
        if (signatures != null && !trailers.isEmpty()) {
            String signature = Objects.requireNonNullElse(trailers.remove(TRAILER_SIGNATURE), "");
            StringBuilder lines = new StringBuilder();
            trailers.forEach((name, value) ->
                    lines.append(name).append(':').append(value).append('\n'));
            signatures.verifyTrailer(lines.toString(), signature);
        }
    }

    private String readLine() throws IOException {
        StringBuilder line = new StringBuilder();
        for (int next = framed.read(); next != '\r'; next = framed.read()) {
            if (next < 0 || line.length() == MAX_LINE_BYTES) {
                throw malformed("a line has no end");
            }
            line.append((char) next);
        }
        if (framed.read() != '\n') {
            throw malformed("a line has no end");
        }
        return line.toString();
    }

    private static S3Exception malformed(String reason) {
        return S3Error.INCOMPLETE_BODY.because("the aws-chunked body is malformed: " + reason);
    }
}
