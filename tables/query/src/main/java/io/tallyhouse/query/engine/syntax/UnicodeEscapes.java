package io.tallyhouse.query.engine.syntax;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallyhouse.model.Failure;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** In a string such as {@code E'...'}, DuckDB drops the backslash of a Unicode escape and keeps its digits. */
final class UnicodeEscapes {
    private static final Pattern ESCAPE = Pattern.compile("(?s)\\\\(?:u\\p{XDigit}{4}|U\\p{XDigit}{8}|.)");

    private UnicodeEscapes() {}

    /** The same string without such escapes. It is never longer. */
    static String resolved(String literal) {
        String resolved =
                ESCAPE.matcher(literal).replaceAll(escape -> Matcher.quoteReplacement(resolve(escape.group())));
        if (!UTF_8.newEncoder().canEncode(resolved)) {
            throw Failure.INVALID.because("a Unicode escape gives half of a surrogate pair");
        }
        return resolved;
    }

    private static String resolve(String escape) {
        if (Character.toLowerCase(escape.charAt(1)) != 'u') {
            return escape;
        }
        long point = escape.length() == 2 ? 0 : Long.parseLong(escape.substring(2), 16);
        if (point == 0 || point > Character.MAX_CODE_POINT) {
            throw Failure.INVALID.because("%s is no Unicode escape; write a backslash itself twice".formatted(escape));
        }
        // As itself, an ASCII character could end the string, or lengthen the escape before it.
        return point < 0x80 ? "\\%03o".formatted(point) : Character.toString((int) point);
    }
}
