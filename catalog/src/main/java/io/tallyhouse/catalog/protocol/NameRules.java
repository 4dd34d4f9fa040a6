package io.tallyhouse.catalog.protocol;

import com.google.common.base.Utf8;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.Segments;
import io.tallyhouse.model.catalog.TableName;
import java.util.List;
import java.util.regex.Pattern;

/** What a name may be. Names are compared byte for byte, and never become part of a location. */
public final class NameRules {
    static final int MAX_NAME_BYTES = 255;
    public static final int MAX_LEVELS = 16;
    static final int MAX_PROPERTY_BYTES = 64 << 10;

    public static final Pattern SHORT_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");

    private NameRules() {}

    public static void checkShortName(String whose, String name) {
        if (!SHORT_NAME.matcher(name).matches()) {
            throw Failure.INVALID.because(whose + " name has 1 to 63 letters, digits, '.', '_' and '-', "
                    + "and starts with a letter or digit");
        }
    }

    public static void check(TableName name) {
        checkNamespace(name.getNamespaceList());
        checkPart("a table's or view's name", name.getName());
    }

    public static void checkNamespace(List<String> levels) {
        if (levels.isEmpty() || levels.size() > MAX_LEVELS) {
            throw Failure.INVALID.because("a namespace has 1 to " + MAX_LEVELS + " levels");
        }
        levels.forEach(level -> checkPart("a namespace level", level));
    }

    public static void checkPropertyBytes(int bytes) {
        if (bytes > MAX_PROPERTY_BYTES) {
            throw Failure.TOO_LARGE.because("a namespace's properties may take " + MAX_PROPERTY_BYTES + " bytes");
        }
    }

    public static String dotted(List<String> levels) {
        return String.join(".", levels);
    }

    public static String dotted(TableName name) {
        return dotted(name.getNamespaceList()) + "." + name.getName();
    }

    private static void checkPart(String what, String part) {
        // HTTP clients fold these two out of a path, so nothing of that name could be reached again.
        if (!Segments.isPlain(part)) {
            throw Failure.INVALID.because(what + " cannot be empty, '.' or '..'");
        }
        if (part.codePoints().anyMatch(NameRules::isUnusable)) {
            throw Failure.INVALID.because(what + " cannot hold a control character or half a surrogate pair");
        }
        if (Utf8.encodedLength(part) > MAX_NAME_BYTES) {
            throw Failure.INVALID.because(what + " is longer than " + MAX_NAME_BYTES + " bytes");
        }
    }

    private static boolean isUnusable(int codePoint) {
        return Character.isISOControl(codePoint) || Character.getType(codePoint) == Character.SURROGATE;
    }

    public static RequestException missing(TableName name, boolean isView) {
        return isView
                ? Failure.NO_SUCH_VIEW.because("View does not exist: " + dotted(name))
                : Failure.NO_SUCH_TABLE.because("Table does not exist: " + dotted(name));
    }
}
