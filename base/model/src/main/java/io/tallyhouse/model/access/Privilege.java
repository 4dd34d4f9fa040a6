package io.tallyhouse.model.access;

import java.util.Locale;

/** What a grant allows on its tables. */
public enum Privilege {
    READ,
    /** Posting events and files. It shows no row. */
    APPEND,
    /** Both of the others, and any change. */
    WRITE;

    public String key() {
        return name().toLowerCase(Locale.ROOT);
    }

    boolean includes(Privilege needed) {
        return this == WRITE || this == needed;
    }
}
