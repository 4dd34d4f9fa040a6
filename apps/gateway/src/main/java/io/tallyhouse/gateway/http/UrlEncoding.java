package io.tallyhouse.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.tallyhouse.model.Failure;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.HashMap;
import java.util.Map;

/** Strict decoding of paths, query strings and forms. A plus sign is a space, so a path's must be escaped first. */
public final class UrlEncoding {
    private static final CharMatcher PLAIN =
            CharMatcher.ascii().and(CharMatcher.noneOf("%+")).precomputed();

    private UrlEncoding() {}

    /**
     * Refuses bytes that are not UTF-8, which a lenient decoder would turn into one and the same name.
     *
     * @param encoded one character a byte
     */
    public static String decode(String encoded) {
        if (PLAIN.matchesAllOf(encoded)) {
            return encoded;
        }
        try {
            byte[] bytes = URLDecoder.decode(encoded, ISO_8859_1).getBytes(ISO_8859_1);
            return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
        } catch (IllegalArgumentException | CharacterCodingException malformed) {
            throw Failure.INVALID.because("the request has text that is not percent-encoded UTF-8");
        }
    }

    public static Map<String, String> decodePairs(String encoded) {
        Map<String, String> pairs = new HashMap<>();
        for (String pair : Splitter.on('&').omitEmptyStrings().split(encoded)) {
            int equals = pair.indexOf('=');
            String name = decode(equals < 0 ? pair : pair.substring(0, equals));
            if (pairs.put(name, equals < 0 ? "" : decode(pair.substring(equals + 1))) != null) {
                throw Failure.INVALID.because("the parameter " + name + " is given twice");
            }
        }
        return pairs;
    }
}
