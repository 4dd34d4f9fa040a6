package io.tallyhouse.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Utf8;
import com.google.common.primitives.Longs;
import io.tallyhouse.gateway.http.FlatJson.Kind;
import io.tallyhouse.runtime.scheduler.Scheduler;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Indexes JSON in one pass over its UTF-8. It refuses nothing: it gives up on a text that is malformed, in another encoding
 * or near a limit, and Jackson judges that. See journal/design/commit-json.md.
 */
final class JsonScanner {
    private static final int USUAL_NAME_BYTES = 10_000;
    private static final int USUAL_TEXT_BYTES = 1 << 20;
    private static final int USUAL_NUMBER_BYTES = 100;
    private static final int SURE_LONG_DIGITS = 18;
    /** The names of an object with more are hashed, and not compared pair by pair. */
    private static final int FEW_FIELDS = 32;

    private static final int CONTAINERS_PER_TURN = 256;
    private static final String ESCAPES = "\"\\/bfnrt";
    private static final String ESCAPED = "\"\\/\b\f\n\r\t";

    private final byte[] text;
    private final FlatJson json;
    /** Jackson has accepted the text. */
    private final boolean isSound;

    private int position;
    private int closedContainers;

    private JsonScanner(byte[] text, boolean isSound) {
        this.text = text;
        this.json = new FlatJson(text);
        this.isSound = isSound;
    }

    static @Nullable FlatJson scanIfUsual(byte[] text) {
        return new JsonScanner(text, false).whole();
    }

    static FlatJson scanSound(byte[] text) {
        return requireNonNull(new JsonScanner(text, true).whole());
    }

    private @Nullable FlatJson whole() {
        if (!value(1)) {
            return null;
        }
        var _ = afterSpace();
        return position == text.length && isWithinTokens() ? json : null;
    }

    private boolean isWithinTokens() {
        return isSound || json.nodes() + closedContainers < Json.MAX_TOKENS;
    }

    private boolean value(int depth) {
        return switch (afterSpace()) {
            case '"' -> string(USUAL_TEXT_BYTES);
            case '{' -> container(Kind.OBJECT, '}', depth);
            case '[' -> container(Kind.ARRAY, ']', depth);
            case 't' -> word("true", Kind.TRUE);
            case 'f' -> word("false", Kind.FALSE);
            case 'n' -> word("null", Kind.NULL);
            default -> number();
        };
    }

    private boolean container(Kind kind, char closer, int depth) {
        if (depth > Json.MAX_DEPTH) {
            return false;
        }
        int node = json.add(kind, 0);
        int size = 0;
        position++;
        if (!skip(closer)) {
            do {
                if ((kind == Kind.OBJECT && !name()) || !value(depth + 1) || !isWithinTokens()) {
                    return false;
                }
                size++;
            } while (skip(','));
            if (!skip(closer)) {
                return false;
            }
        }
        json.close(node, size);
        if (++closedContainers % CONTAINERS_PER_TURN == 0) {
            Scheduler.giveWay();
        }
        return kind == Kind.ARRAY || isSound || hasDistinctNames(node);
    }

    private boolean name() {
        if (afterSpace() != '"' || !string(USUAL_NAME_BYTES)) {
            return false;
        }
        // Jackson has rules of its own for the halves of a character in a name.
        int name = json.nodes() - 1;
        boolean isUsual = json.is(name, Kind.PLAIN_TEXT)
                || json.text(name).chars().noneMatch(unit -> Character.isSurrogate((char) unit));
        return (isUsual || isSound) && skip(':');
    }

    private boolean hasDistinctNames(int object) {
        int[] names = json.children(object);
        if (names.length > FEW_FIELDS) {
            return Arrays.stream(names).mapToObj(json::text).distinct().count() == names.length;
        }
        for (int later = 1; later < names.length; later++) {
            for (int earlier = 0; earlier < later; earlier++) {
                if (json.areSameText(names[earlier], names[later])) {
                    return false;
                }
            }
        }
        return true;
    }

    private boolean string(int usualBytes) {
        int start = position + 1;
        int end = start;
        // Bytes beyond ASCII are negative.
        while (end < text.length && text[end] >= ' ' && text[end] != '"' && text[end] != '\\') {
            end++;
        }
        boolean isPlain = at(end) == '"';
        for (; at(end) != '"'; end += at(end) == '\\' ? 2 : 1) {
            if (at(end) >= 0 && at(end) < ' ') {
                return false;
            }
        }
        position = end + 1;
        if (end - start > usualBytes && !isSound) {
            return false;
        }
        if (isPlain) {
            json.addSpelt(Kind.PLAIN_TEXT, start, end);
            return true;
        }
        return Utf8.isWellFormed(text, start, end - start) && unescape(new String(text, start, end - start, UTF_8));
    }

    private boolean unescape(String spelt) {
        StringBuilder meant = new StringBuilder(spelt.length());
        int copied = 0;
        for (int slash; (slash = spelt.indexOf('\\', copied)) >= 0; ) {
            meant.append(spelt, copied, slash);
            int known = ESCAPES.indexOf(spelt.charAt(slash + 1));
            copied = slash + 2;
            if (known >= 0) {
                meant.append(ESCAPED.charAt(known));
            } else if (spelt.charAt(slash + 1) == 'u' && hasFourHexDigits(spelt, copied)) {
                meant.append((char) HexFormat.fromHexDigits(spelt, copied, copied + 4));
                copied += 4;
            } else {
                return false;
            }
        }
        json.addText(
                copied == 0
                        ? spelt
                        : meant.append(spelt, copied, spelt.length()).toString());
        return true;
    }

    private static boolean hasFourHexDigits(String text, int start) {
        boolean has = start + 4 <= text.length();
        for (int index = start; has && index < start + 4; index++) {
            has = HexFormat.isHexDigit(text.charAt(index));
        }
        return has;
    }

    private boolean number() {
        int start = position;
        int first = at(start) == '-' ? start + 1 : start;
        int end = first;
        long magnitude = 0;
        for (; isDigit(at(end)); end++) {
            magnitude = 10 * magnitude + (text[end] - '0');
        }
        if (end == first || (text[first] == '0' && end > first + 1)) {
            return false;
        }
        position = end;
        if (at(end) == '.' || at(end) == 'e' || at(end) == 'E') {
            return fraction(start);
        }
        if (end - first <= SURE_LONG_DIGITS) {
            json.add(Kind.INTEGER, first == start ? magnitude : -magnitude);
            return true;
        }
        Long exact = Longs.tryParse(new String(text, start, end - start, ISO_8859_1));
        if (exact == null) {
            return spelt(Kind.LARGE_INTEGER, start);
        }
        json.add(Kind.INTEGER, exact);
        return true;
    }

    private boolean fraction(int start) {
        if (at(position) == '.' && !digitsFrom(position + 1)) {
            return false;
        }
        if (at(position) == 'e' || at(position) == 'E') {
            boolean isSigned = at(position + 1) == '+' || at(position + 1) == '-';
            if (!digitsFrom(position + (isSigned ? 2 : 1))) {
                return false;
            }
        }
        return spelt(Kind.FRACTION, start);
    }

    private boolean spelt(Kind number, int start) {
        json.addSpelt(number, start, position);
        return isSound || position - start <= USUAL_NUMBER_BYTES;
    }

    private boolean digitsFrom(int start) {
        position = start;
        while (isDigit(at(position))) {
            position++;
        }
        return position > start;
    }

    private boolean word(String word, Kind kind) {
        for (int index = 0; index < word.length(); index++) {
            if (at(position++) != word.charAt(index)) {
                return false;
            }
        }
        json.add(kind, 0);
        return true;
    }

    private boolean skip(char expected) {
        boolean found = afterSpace() == expected;
        position += found ? 1 : 0;
        return found;
    }

    /** Moves to the next byte that is no white space, and returns it. */
    private int afterSpace() {
        int next = at(position);
        while (next <= ' ' && (next == ' ' || next == '\n' || next == '\r' || next == '\t')) {
            next = at(++position);
        }
        return next;
    }

    /** Zero past the end, which is legal nowhere. */
    private int at(int index) {
        return index < text.length ? text[index] : 0;
    }

    private static boolean isDigit(int character) {
        return character >= '0' && character <= '9';
    }
}
