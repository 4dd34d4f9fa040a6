package io.tallyhouse.s3.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.net.PercentEscaper;
import io.tallyhouse.s3.S3Error;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.HexFormat;

/** Percent-encoding as Signature Version 4 defines it. Decoding is strict, so that two keys never decode to one. */
public final class PercentCoding {
    private static final PercentEscaper COMPONENT = new PercentEscaper("-_.~", false);
    private static final PercentEscaper PATH = new PercentEscaper("-_.~/", false);

    private PercentCoding() {}

    public static String encodeComponent(String text) {
        return COMPONENT.escape(text);
    }

    public static String encodePath(String text) {
        return PATH.escape(text);
    }

    /** @param encoded one character a byte, as the request line is read */
    public static String decode(String encoded) {
        if (encoded.indexOf('%') < 0 && CharMatcher.ascii().matchesAllOf(encoded)) {
            return encoded;
        }
        ByteBuffer bytes = ByteBuffer.allocate(encoded.length());
        try {
            int position = 0;
            while (position < encoded.length()) {
                char next = encoded.charAt(position);
                boolean escaped = next == '%';
                bytes.put((byte) (escaped ? HexFormat.fromHexDigits(encoded, position + 1, position + 3) : next));
                position += escaped ? 3 : 1;
            }
            return UTF_8.newDecoder().decode(bytes.flip()).toString();
        } catch (CharacterCodingException | IllegalArgumentException | IndexOutOfBoundsException malformed) {
            throw S3Error.INVALID_ARGUMENT.because("the URI is not percent-encoded UTF-8");
        }
    }
}
