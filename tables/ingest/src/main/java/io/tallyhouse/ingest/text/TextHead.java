package io.tallyhouse.ingest.text;

import java.io.IOException;
import java.io.Reader;
import java.util.List;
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

    /** Those that are not blank. The last is cut where the limit ends. */
    List<String> linesStartingWithin(int chars, int limit) throws IOException {
        int end = 0;
        for (int next; end < limit && (next = charAt(end)) >= 0 && (end < chars || "\r\n".indexOf(next) < 0); ) {
            end++;
        }
        return seen.substring(0, end).lines().filter(line -> !line.isBlank()).toList();
    }

    /** The text from its start. Look no further afterwards. */
    Reader wholeAfter(String prefix) {
        return new SequenceReader(Reader.of(prefix + seen), rest);
    }
}
