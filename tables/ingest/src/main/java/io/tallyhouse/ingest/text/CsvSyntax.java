package io.tallyhouse.ingest.text;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import com.google.common.base.CharMatcher;
import io.tallyhouse.model.Failure;
import java.io.IOException;
import java.io.Reader;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A header and its records. An empty cell is null, unless it is quoted. Records with nothing in them are skipped. */
final class CsvSyntax implements EventReader.Syntax {
    private static final CsvFactory CSV = CsvFactory.builder()
            .enable(CsvParser.Feature.EMPTY_UNQUOTED_STRING_AS_NULL)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(Event.MAX_CHARS)
                    .build())
            .build();
    private static final Pattern LOOKS_LIKE_DATA =
            Pattern.compile("-?\\d+([.,]\\d+)?|\\d{4}-\\d\\d-\\d\\d([T ]\\d\\d:.*)?");

    private final CsvParser parser;
    private final char delimiter;
    private List<String> header = List.of();
    private long nextLine = 1;

    CsvSyntax(Reader text, char delimiter) throws IOException {
        this.delimiter = delimiter;
        parser = CSV.createParser(text);
        parser.setSchema(CsvSchema.emptySchema().withColumnSeparator(delimiter));
    }

    char delimiter() {
        return delimiter;
    }

    @Override
    public @Nullable Event next() throws IOException {
        for (Event record = record(); record != null; record = record()) {
            if (isBlank(record)) {
                continue;
            }
            if (header.isEmpty()) {
                readHeader(record);
                continue;
            }
            if (record.fields().size() != header.size()) {
                throw Failure.INVALID.because(
                        "line %d has %d cells, but the header, which must be the first line, has %d"
                                .formatted(record.line(), record.fields().size(), header.size()));
            }
            if (header.size() > 1 && record.fields().stream().allMatch(CsvSyntax::repeatsItsName)) {
                throw Failure.INVALID.because("line %d repeats the header".formatted(record.line()));
            }
            return record;
        }
        return null;
    }

    @Override
    public long line() {
        return nextLine;
    }

    @Override
    public void close() throws IOException {
        parser.close();
    }

    /** Excel's line {@code sep=;} is not the header. Spaces after every delimiter of the header are padding throughout. */
    private void readHeader(Event record) {
        List<String> names = names(record);
        if (record.line() == 1 && names.equals(List.of("sep=", ""))) {
            return;
        }
        boolean isPadded = names.size() > 1 && record.fields().stream().skip(1).allMatch(CsvSyntax::startsWithSpace);
        if (isPadded) {
            int trim = CsvParser.Feature.TRIM_SPACES.getMask();
            parser.overrideFormatFeatures(trim, trim);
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
        if (parser.nextToken() == null) {
            return null;
        }
        Event record = new Event(nextLine);
        int lines = 1;
        for (JsonToken token = parser.nextToken(); token != JsonToken.END_ARRAY; token = parser.nextToken()) {
            int position = record.fields().size();
            Value cell = token == JsonToken.VALUE_NULL ? null : new Value(Value.Kind.CELL, parser.getText());
            record.add(position < header.size() ? header.get(position) : "", cell);
            lines += cell == null ? 0 : CharMatcher.is('\n').countIn(cell.text());
        }
        nextLine += lines;
        return record;
    }

    /** In a file of one column, a quoted empty string or a space is a value. */
    private boolean isBlank(Event record) {
        return record.fields().stream().allMatch(cell -> cell.value() == null)
                || (header.size() != 1
                        && record.fields().size() == 1
                        && text(record.fields().getFirst()).isEmpty());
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
                throw record.refusal(name, "the first line must be a header, and this looks like a value");
            }
        }
        return names;
    }

    private static String text(Event.Field cell) {
        return cell.value() == null ? "" : cell.value().text().strip();
    }
}
