package io.tallyhouse.ingest.text;

import java.io.IOException;
import java.io.Reader;
import org.apache.commons.io.input.SequenceReader;

/** Looks ahead in a text, and keeps only what it has looked at. A reader's mark would take memory for its whole limit. */
final class TextHead {
    private final StringBuilder seen = new StringBuilder();
    private final Reader rest;

    TextHead(Reader text) {
        this.rest = text;
    }

    /** Negative past the text's end. */
    int charAt(int index) throws IOException {
        for (int next; seen.length() <= index && (next = rest.read()) >= 0; ) {
            seen.append((char) next);
        }
        return index < seen.length() ? seen.charAt(index) : -1;
    }

    /** The text from its start. Look no further afterwards. */
    Reader wholeAfter(String prefix) {
        return new SequenceReader(Reader.of(prefix + seen), rest);
    }
}
