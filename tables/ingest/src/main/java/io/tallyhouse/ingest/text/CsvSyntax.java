package io.tallyhouse.ingest.text;

import com.google.common.base.CharMatcher;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.events.EventOptions;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A header and its records. Lines that a spreadsheet or an export puts around them are refused, unless an option names them. */
final class CsvSyntax implements EventReader.Syntax {
    private static final Pattern LOOKS_LIKE_DATA =
            Pattern.compile("-?\\d+([.,]\\d+)?|\\d{4}-\\d\\d-\\d\\d([T ]\\d\\d:.*)?");

    private static final Pattern COMMENT = Pattern.compile("#\\s|//|--|```");
    private static final Pattern TOTAL = Pattern.compile("(?i)((grand |sub)?totals?|sum|summe|gesamt):?");
    private static final Pattern WORD_OR_DATE =
            Pattern.compile("^\\p{L}|\\d[-/.]\\d\\d?[-/.]\\d|\\d[-/ ]\\p{L}{3,9}[-/ ]\\d");
    /** No title is written so. */
    private static final Pattern IDENTIFIER = Pattern.compile("[a-z]\\w*+");

    private static final CharMatcher OTHER_DELIMITERS = CharMatcher.anyOf("\t;|");
    private static final int MAX_FOOTER_LINES = 100;
    private static final String TITLE_ADVICE = "if other lines come before the header, set skip-lines to their number";

    private final CsvRecords records;
    private final char delimiter;
    private final boolean delimiterIsKnown;
    private final Optional<Boolean> keepsTotalRow;
    private List<String> header = List.of();
    private long events;
    private final Queue<Event> readAhead = new ArrayDeque<>();

    /** @param delimiter empty if the sender named none and the first line has none */
    CsvSyntax(Reader text, Optional<Character> delimiter, EventOptions options) throws IOException {
        this.delimiter = delimiter.orElse(',');
        delimiterIsKnown = delimiter.isPresent();
        keepsTotalRow = options.keepsTotalRow();
        records = new CsvRecords(text, this.delimiter, options);
    }

    char delimiter() {
        return delimiter;
    }

    @Override
    public @Nullable Event next() throws IOException {
        Event record = readAhead.isEmpty() ? record() : readAhead.remove();
        if (record != null
                && events++ > 0
                && !keepsTotalRow.orElse(false)
                && looksLikeTotals(record)
                && onlyAFooterFollows()) {
            if (keepsTotalRow.isEmpty()) {
                throw Failure.INVALID.because(
                        "line %d looks like a row of totals; set total-row=skip to leave it out, or total-row=keep if it is an event"
                                .formatted(record.line()));
            }
            return readAhead.poll();
        }
        return record;
    }

    @Override
    public long line() {
        return records.line();
    }

    @Override
    public void close() throws IOException {
        records.close();
    }

    /** Excel's line {@code sep=;} is not the header. Spaces after every delimiter of the header are padding throughout. */
    private void readHeader(Event record) {
        List<String> names = names(record);
        if (record.line() == 1 && names.equals(List.of("sep=", ""))) {
            return;
        }
        if (!delimiterIsKnown && COMMENT.matcher(names.getFirst()).lookingAt()) {
            throw notAHeader(record, "looks like a comment");
        }
        boolean isPadded = names.size() > 1 && record.fields().stream().skip(1).allMatch(CsvSyntax::startsWithSpace);
        if (isPadded) {
            records.trimSpaces();
        }
        header = record.fields().stream()
                .map(cell -> name(record, cell, isPadded))
                .toList();
    }

    /** The header was parsed before its padding was known, and so with the quotes that follow a space as text. */
    private static String name(Event header, Event.Field cell, boolean isPadded) {
        String text = text(cell);
        if (!startsWithSpace(cell) || !text.startsWith("\"")) {
            return text;
        }
        if (!isPadded || text.length() < 2 || !text.endsWith("\"")) {
            throw header.refusal(
                    text, "a quote after a space is ambiguous here; remove the spaces after the delimiters");
        }
        return text.substring(1, text.length() - 1).replace("\"\"", "\"").strip();
    }

    private static boolean startsWithSpace(Event.Field cell) {
        return cell.value() != null && cell.value().text().startsWith(" ");
    }

    private @Nullable Event record() throws IOException {
        for (Event record = records.next(header); record != null; record = records.next(header)) {
            if (isBlank(record)) {
                continue;
            }
            if (!header.isEmpty()) {
                return checkedAgainstHeader(record);
            }
            readHeader(record);
        }
        return null;
    }

    private Event checkedAgainstHeader(Event record) {
        if (record.fields().size() != header.size()) {
            String problem = "line %d has %d cells, but the header has %d%s"
                    .formatted(
                            record.line(),
                            record.fields().size(),
                            header.size(),
                            events == 0 || header.size() == 1 ? "; " + TITLE_ADVICE : "");
            if (records.line() > record.line() + 1) {
                // Its quotes may be stray ones, with good records between them.
                throw Failure.INVALID.because(problem + "; if quotes are ordinary text in this file, set quote=none");
            }
            return Event.unreadable(record.line(), problem);
        }
        if (header.size() > 1 && record.fields().stream().allMatch(CsvSyntax::repeatsItsName)) {
            return Event.unreadable(record.line(), "line %d repeats the header".formatted(record.line()));
        }
        if (!delimiterIsKnown
                && !records.lastHadQuotes()
                && OTHER_DELIMITERS.matchesAnyOf(text(record.fields().getFirst()))
                && !IDENTIFIER.matcher(header.getFirst()).matches()) {
            throw notAHeader(record, "has a possible delimiter, and the first line has none");
        }
        return record;
    }

    private static RequestException notAHeader(Event record, String evidence) {
        return Failure.INVALID.because("line %d %s; %s, and if the file has one column, set delimiter=comma"
                .formatted(record.line(), evidence, TITLE_ADVICE));
    }

    private boolean onlyAFooterFollows() throws IOException {
        for (Event record = record(); record != null; record = record()) {
            readAhead.add(record);
            if (readAhead.size() > MAX_FOOTER_LINES || !looksLikeAFooter(record)) {
                return false;
            }
        }
        return true;
    }

    /** It has the wrong number of cells, was padded with empty ones, or has a label and then only words and dates. */
    private static boolean looksLikeAFooter(Event record) {
        return record.fields().stream()
                .skip(1)
                .map(CsvSyntax::text)
                .allMatch(text -> text.isEmpty()
                        || (text(record.fields().getFirst()).endsWith(":")
                                && WORD_OR_DATE.matcher(text).find()));
    }

    /** A word such as Total, and after it only numbers and empty cells. */
    private static boolean looksLikeTotals(Event record) {
        boolean isLabelled = false;
        boolean hasNumber = false;
        for (Event.Field cell : record.fields()) {
            String text = text(cell);
            if (text.isEmpty()) {
                continue;
            }
            if (isLabelled
                    ? WORD_OR_DATE.matcher(text).find()
                    : !(Character.isUpperCase(text.charAt(0))
                            && TOTAL.matcher(text).matches())) {
                return false;
            }
            hasNumber = isLabelled;
            isLabelled = true;
        }
        return hasNumber;
    }

    /** In a file of one column, a quoted empty string or a space is a value. */
    private boolean isBlank(Event record) {
        return header.size() != 1
                && record.fields().size() == 1
                && text(record.fields().getFirst()).isEmpty();
    }

    /** Where two files were joined, the second's byte order mark precedes its header, and hides any quote. */
    private static boolean repeatsItsName(Event.Field cell) {
        String text = text(cell);
        return cell.name()
                .equalsIgnoreCase(
                        text.startsWith("\uFEFF") ? CharMatcher.is('"').trimFrom(text.substring(1)) : text);
    }

    private static List<String> names(Event record) {
        List<String> names = record.fields().stream().map(CsvSyntax::text).toList();
        for (String name : names) {
            if (LOOKS_LIKE_DATA.matcher(name).matches()) {
                throw record.refusal(
                        name, "the first line must be a header, and this looks like a value; " + TITLE_ADVICE);
            }
        }
        return names;
    }

    private static String text(Event.Field cell) {
        return cell.value() == null ? "" : cell.value().text().strip();
    }
}
