package io.tallyhouse.ingest.text;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.google.common.base.Ascii;

/** A value as it was written. It stays text until its column's type is known, so that nothing is rounded on the way. */
public record Value(Kind kind, String text) {
    public enum Kind {
        STRING,
        NUMBER,
        BOOLEAN,
        /** The text is JSON. */
        OBJECT,
        /** The text is JSON. */
        ARRAY,
        /** Text that does not say what it is: a CSV cell, or the key of a map. */
        CELL
    }

    public boolean isNested() {
        return kind == Kind.OBJECT || kind == Kind.ARRAY;
    }

    public String toJson() {
        return kind == Kind.STRING || kind == Kind.CELL ? quoted(text) : text;
    }

    static String quoted(String text) {
        return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + '"';
    }

    /** For messages. */
    @Override
    public String toString() {
        return Ascii.truncate(toJson(), 80, "...");
    }
}
