package io.tallyhouse.ingest.text;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.io.IOContext;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.events.EventOptions;
import java.io.Closeable;
import java.io.IOException;
import java.io.Reader;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Splits delimited text into records. Some programs quote cells and others write quotes as they come, above all between
 * tabs. Unless the sender has said which it is, a record that either might have written is refused.
 */
final class CsvRecords implements Closeable {
    private static final CsvFactory CSV = new Factory().enable(CsvParser.Feature.EMPTY_UNQUOTED_STRING_AS_NULL);
    private static final CharMatcher LINE_BREAK = CharMatcher.anyOf("\r\n");
    /** Excel quotes a cell with a comma or a semicolon even between tabs. */
    private static final CharMatcher NEEDS_QUOTES = CharMatcher.anyOf("\r\n\t\",;");

    private static final String ADVICE =
            "set quote=none if quotes are ordinary text in this file, or quote=double if they enclose cells";
    private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');
    private static final Pattern TIME = Pattern.compile("\\d[-/]\\d\\d?[-/]\\d|\\d:\\d\\d");

    private final Parser parser;
    private final char delimiter;
    private final EventOptions options;
    private boolean headerHasQuotes;
    private boolean writerQuotesCells;
    private boolean writerQuotesAllText;
    private boolean lastHadQuotes;
    private long nextLine = 1;

    CsvRecords(Reader text, char delimiter, EventOptions options) throws IOException {
        this.delimiter = delimiter;
        this.options = options;
        CsvSchema schema = CsvSchema.emptySchema().withColumnSeparator(delimiter);
        parser = (Parser) CSV.createParser(text);
        parser.setSchema(options.quoted().orElse(true) ? schema : schema.withoutQuoteChar());
    }

    /**
     * The next record that is not only empty cells, or null after the last.
     *
     * @param header empty until it has been read
     */
    @Nullable
    Event next(List<String> header) throws IOException {
        try {
            while (parser.nextToken() != null) {
                Event record = new Event(nextLine);
                if (fill(record, header)) {
                    return record;
                }
            }
            return null;
        } catch (JsonParseException badQuote) {
            throw Failure.INVALID.because(
                    "line %d: a cell starts with a quote, and does not end with the quote that closes it; if quotes are ordinary text in this file, set quote=none"
                            .formatted(nextLine),
                    badQuote);
        }
    }

    long line() {
        return nextLine;
    }

    boolean lastHadQuotes() {
        return lastHadQuotes;
    }

    void trimSpaces() {
        int trim = CsvParser.Feature.TRIM_SPACES.getMask();
        parser.overrideFormatFeatures(trim, trim);
    }

    @Override
    public void close() throws IOException {
        parser.close();
    }

    /** False if nothing was written in any cell. */
    private boolean fill(Event record, List<String> header) throws IOException {
        boolean hasText = false;
        boolean spansLines = false;
        lastHadQuotes = false;
        for (JsonToken token = parser.nextToken(); token != JsonToken.END_ARRAY; token = parser.nextToken()) {
            int position = record.fields().size();
            String name = position < header.size() ? header.get(position) : "";
            hasText |= token != JsonToken.VALUE_NULL;
            if (token == JsonToken.VALUE_NULL
                    || (!parser.isQuoted() && !header.isEmpty() && options.isNullMarker(parser.getText()))) {
                record.add(name, null);
                continue;
            }
            String cell = parser.getText();
            record.add(name, new Value(Value.Kind.CELL, cell));
            if (parser.isQuoted()) {
                lastHadQuotes = true;
                headerHasQuotes |= header.isEmpty();
                boolean isOneLine = LINE_BREAK.matchesNoneOf(cell);
                spansLines |= !isOneLine;
                writerQuotesAllText |= headerHasQuotes && !header.isEmpty() && isOneLine && cell.indexOf(delimiter) < 0;
                writerQuotesCells |= isOneLine
                        && (header.isEmpty()
                                || cell.indexOf('"') >= 0
                                || (header.size() > 1 && cell.indexOf(delimiter) >= 0));
                nextLine += CharMatcher.is('\n').countIn(cell);
                if (delimiter == '\t' && options.quoted().isEmpty() && !headerHasQuotes) {
                    checkBetweenTabs(record, name, cell, header.size());
                }
            }
        }
        nextLine++;
        if (spansLines && options.quoted().isEmpty() && mayBeSeveralRecords(record)) {
            throw Failure.INVALID.because("line %d: a quoted cell runs over lines that look like records; %s%s"
                    .formatted(
                            record.line(),
                            ADVICE,
                            writerQuotesCells
                                    ? "; if only these two are text, put their cells in quotes and double them"
                                    : ""));
        }
        return hasText;
    }

    /** A program that leaves the header's names bare quotes only the cells that need it. */
    private void checkBetweenTabs(Event record, String name, String cell, int width) {
        if (LINE_BREAK.matchesAnyOf(cell) && (width == 1 || cell.indexOf('\t') >= 0)) {
            throw record.refusal(
                    name, "its opening quote is closed on a later line, which may be another record; " + ADVICE);
        }
        if (!cell.isBlank() && NEEDS_QUOTES.matchesNoneOf(cell) && !options.isNullMarker(cell)) {
            throw record.refusal(name, "the quotes around it may be part of its text; " + ADVICE);
        }
    }

    /**
     * Two stray quotes make valid CSV of the lines between them. In a file that has not shown that it quotes cells, any swallowed
     * line that could be a record puts it in doubt. In one that has, the first and the last must both be long enough.
     */
    private boolean mayBeSeveralRecords(Event record) {
        List<String> cells = record.fields().stream()
                .map(cell -> cell.value() == null ? "" : cell.value().text())
                .toList();
        int delimiters = cells.size() - 1;
        String text = String.join(String.valueOf(delimiter), cells);
        Predicate<String> isFull = line -> CharMatcher.is(delimiter).countIn(line) >= delimiters;
        if (!writerQuotesCells) {
            return delimiters == 0 || text.lines().skip(1).anyMatch(isFull);
        }
        // A writer that quotes every text, or that doubled a quote in this very record, leaves no stray one.
        if (writerQuotesAllText || (headerHasQuotes && delimiters == 0) || text.indexOf('"') >= 0) {
            return false;
        }
        String first = text.substring(0, LINE_BREAK.indexIn(text));
        String last = text.substring(LINE_BREAK.lastIndexIn(text) + 1);
        return isFull.test(first) && isFull.test(last) && !isProseBelowAnId(cells.getFirst(), last);
    }

    /** The record starts with an id or a time, where the last line has a word. */
    private boolean isProseBelowAnId(String firstCell, String lastLine) {
        String start = Splitter.on(delimiter).split(lastLine).iterator().next();
        return LINE_BREAK.matchesNoneOf(firstCell)
                && DIGIT.matchesAnyOf(firstCell)
                && DIGIT.matchesNoneOf(start)
                && !start.isBlank()
                && !options.isNullMarker(start)
                && !TIME.matcher(lastLine).find();
    }

    /** Jackson tells only a subclass whether a cell was quoted. */
    private static final class Parser extends CsvParser {
        Parser(IOContext context, int features, int csvFeatures, Reader text) {
            super(context, features, csvFeatures, null, text);
        }

        boolean isQuoted() {
            return _reader.isCurrentTokenQuoted();
        }
    }

    @SuppressWarnings("serial")
    private static final class Factory extends CsvFactory {
        Factory() {
            setStreamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(Event.MAX_CHARS)
                    .build());
        }

        @Override
        protected CsvParser _createParser(Reader text, IOContext context) {
            return new Parser(context, _parserFeatures, _csvParserFeatures, text);
        }
    }
}
