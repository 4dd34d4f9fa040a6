package io.tallyhouse.ingest.text;

import java.io.IOException;
import java.io.Reader;

/**
 * Keeps the text since the last whole event. A parser may notice that a line is cut short only some lines later, and
 * the next parser must then read those again. Closing it leaves its source open.
 */
final class RewindableLines extends Reader {
    /** An escape takes six characters. */
    private static final int MAX_KEPT_CHARS = 6 * Event.MAX_CHARS;

    private static final int BLOCK_CHARS = 8192;

    /** The first and last lines that had text which was passed over. */
    record Passed(long first, long last) {}

    private final Reader source;
    private final StringBuilder kept = new StringBuilder();
    private final char[] block = new char[BLOCK_CHARS];
    private int position;
    private int mark;
    /** Where the mark is in what the present parser has read. */
    private long markOffset;

    private long markLine = 1;

    RewindableLines(Reader source) {
        this.source = source;
    }

    /** Nothing before this offset of the present parser will be read again. */
    void markAt(long offset, long line) {
        mark += (int) (offset - markOffset);
        markOffset = offset;
        markLine = line;
        if (mark > BLOCK_CHARS && mark > kept.length() / 2) {
            kept.delete(0, mark);
            position -= mark;
            mark = 0;
        }
    }

    /** Whether the line goes on, from this offset of the present parser, as it does after a value inside another. */
    boolean continuesOuterValue(long offset) throws IOException {
        int parserPosition = position;
        position = mark + (int) (offset - markOffset);
        int next = nextOnLine();
        boolean continues = next == '}' || next == ']' || (next == ',' && nextOnLine() >= 0);
        position = parserPosition;
        return continues;
    }

    /** Whether only plain text and a closing bracket follow this offset of the present parser, as in a log's {@code [WARN]}. */
    boolean isInTag(long offset) throws IOException {
        int parserPosition = position;
        position = mark + (int) (offset - markOffset);
        int first = nextOnLine();
        int next = first;
        while (next >= 0 && "[]{\"".indexOf(next) < 0) {
            next = nextOnLine();
        }
        position = parserPosition;
        return next == ']' && first != ']';
    }

    long markedLine() {
        return markLine;
    }

    /** Passes over the first text after the mark to the end of its line, and the lines that by their indent belong to it. */
    Passed skipBrokenValue() throws IOException {
        position = mark;
        int indent = skipBlanks();
        long first = markLine;
        long last;
        int nextIndent;
        do {
            last = markLine;
            while (peek() >= 0 && peek() != '\n' && peek() != '\r') {
                position++;
            }
            nextIndent = skipBlanks();
        } while (peek() >= 0 && (nextIndent > indent || peek() == '}' || peek() == ']'));
        position -= nextIndent;
        mark = position;
        markOffset = 0;
        markAt(0, markLine);
        return new Passed(first, last);
    }

    @Override
    public int read(char[] chars, int offset, int length) throws IOException {
        if (peek() < 0) {
            return -1;
        }
        int count = Math.min(length, kept.length() - position);
        kept.getChars(position, position + count, chars, offset);
        position += count;
        return count;
    }

    @Override
    public void close() {}

    /** Reads past the next character that is not blank. Negative at the end of the line. */
    private int nextOnLine() throws IOException {
        while (peek() == ' ' || peek() == '\t') {
            position++;
        }
        return peek() < 0 || peek() == '\n' || peek() == '\r' ? -1 : kept.charAt(position++);
    }

    /** Returns how many of them were on the line where it stops. */
    private int skipBlanks() throws IOException {
        int indent = 0;
        for (int next = peek(); " \t\r\n".indexOf(next) >= 0; next = peek()) {
            position++;
            boolean endsLine = next == '\n' || (next == '\r' && peek() != '\n');
            markLine += endsLine ? 1 : 0;
            indent = endsLine ? 0 : indent + 1;
        }
        return indent;
    }

    private int peek() throws IOException {
        while (position == kept.length()) {
            if (position - mark > MAX_KEPT_CHARS) {
                throw Event.tooLarge(markLine);
            }
            int count = source.read(block);
            if (count < 0) {
                return -1;
            }
            kept.append(block, 0, count);
        }
        return kept.charAt(position);
    }
}
