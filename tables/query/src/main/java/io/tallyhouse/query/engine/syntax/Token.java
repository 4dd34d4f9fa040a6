package io.tallyhouse.query.engine.syntax;

/** @param text as written, but with a quoted name's or a plain string's quotes undone */
record Token(Kind kind, String text, int start, int end) {
    enum Kind {
        WORD,
        QUOTED_NAME,
        STRING,
        OTHER
    }

    /** Whether it is this keyword or sign. */
    boolean is(String expected) {
        return (kind == Kind.WORD || kind == Kind.OTHER) && text.equalsIgnoreCase(expected);
    }

    int nesting() {
        return kind != Kind.OTHER || text.length() != 1 ? 0 : "([{".contains(text) ? 1 : ")]}".contains(text) ? -1 : 0;
    }
}
