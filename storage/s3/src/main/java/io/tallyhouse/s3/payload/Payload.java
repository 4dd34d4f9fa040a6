package io.tallyhouse.s3.payload;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Longs;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import io.tallyhouse.s3.S3Error;
import io.tallyhouse.s3.auth.Authenticator;
import io.tallyhouse.s3.auth.SignatureChain;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A request's content, unframed and verified.
 *
 * @param content throws instead of ending unless its length, signatures and checksums are all as declared
 * @param checksums the {@code x-amz-checksum} values among those, which a reply repeats
 */
public record Payload(InputStream content, long lengthBytes, List<DeclaredChecksum> checksums) {
    private static final AsciiString DECODED_LENGTH = AsciiString.cached("x-amz-decoded-content-length");
    private static final AsciiString TRAILER = AsciiString.cached("x-amz-trailer");
    private static final int SHA256_DIGITS = 64;
    private static final CharMatcher HEX =
            CharMatcher.anyOf("0123456789abcdefABCDEF").precomputed();

    /** @param inHeaders checksum headers that describe this body; those of a completion describe the object instead */
    public static Payload read(
            HttpHeaders headers,
            InputStream body,
            SignatureChain signatures,
            List<DeclaredChecksum> inHeaders,
            long maxBytes) {
        String mode = headers.get(Authenticator.CONTENT_SHA256, "");
        AwsChunkedStream chunks = switch (mode) {
            case "STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER" ->
                new AwsChunkedStream(body, signatures);
            case "STREAMING-UNSIGNED-PAYLOAD-TRAILER" -> new AwsChunkedStream(body, null);
            default -> null;
        };
        long lengthBytes =
                length(headers.get(chunks == null ? HttpHeaderNames.CONTENT_LENGTH : DECODED_LENGTH), maxBytes);
        List<DeclaredChecksum> checksums = new ArrayList<>(inHeaders);
        String trailer = headers.get(TRAILER);
        if (trailer != null) {
            checksums.add(inTrailer(trailer.toLowerCase(Locale.ROOT), chunks == null ? Map.of() : chunks.trailers()));
        }
        List<DeclaredChecksum> all = new ArrayList<>(checksums);
        String md5 = headers.get(HttpHeaderNames.CONTENT_MD5);
        if (md5 != null) {
            all.add(new DeclaredChecksum(ChecksumAlgorithm.MD5, () -> md5));
        }
        if (mode.length() == SHA256_DIGITS && HEX.matchesAllOf(mode)) {
            all.add(DeclaredChecksum.of(ChecksumAlgorithm.SHA256, HexFormat.of().parseHex(mode)));
        } else if (chunks == null && !mode.equals("UNSIGNED-PAYLOAD")) {
            throw S3Error.INVALID_ARGUMENT.because(
                    Authenticator.CONTENT_SHA256 + " is neither a hash nor a mode that we know");
        }
        return new Payload(
                new VerifiedStream(chunks == null ? body : chunks, lengthBytes, all), lengthBytes, checksums);
    }

    public static void checkSize(long lengthBytes, long maxBytes) {
        if (lengthBytes > maxBytes) {
            throw S3Error.ENTITY_TOO_LARGE.because(
                    lengthBytes + " bytes are more than the " + maxBytes + " allowed here");
        }
    }

    /** For a body that is small. */
    public byte[] readAll(int requestBytes) {
        // A chunked body may claim any length.
        byte[] bytes = new byte[(int) Math.min(lengthBytes, requestBytes)];
        try {
            content.readNBytes(bytes, 0, bytes.length);
            // Only the end of the stream verifies it.
            checkState(content.read() < 0, "a body is longer than its request");
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
        return bytes;
    }

    /** Call once the content has been read. */
    public void repeatChecksums(HttpHeaders reply) {
        checksums.forEach(checksum ->
                reply.set(checksum.algorithm().header(), checksum.base64().get()));
    }

    private static long length(@Nullable String header, long maxBytes) {
        Long lengthBytes = header == null ? null : Longs.tryParse(header);
        if (lengthBytes == null || lengthBytes < 0) {
            throw S3Error.MISSING_CONTENT_LENGTH.because("the request must state its content's length");
        }
        checkSize(lengthBytes, maxBytes);
        return lengthBytes;
    }

    private static DeclaredChecksum inTrailer(String name, Map<String, String> trailers) {
        return new DeclaredChecksum(
                ChecksumAlgorithm.named(name.replace(ChecksumAlgorithm.HEADER_PREFIX, "")),
                () -> trailers.getOrDefault(name, ""));
    }
}
