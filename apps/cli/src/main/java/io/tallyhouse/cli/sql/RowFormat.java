package io.tallyhouse.cli.sql;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.google.common.base.CharMatcher;
import com.google.common.base.Enums;
import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Range;
import io.tallyhouse.client.Query;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.model.events.EventOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** How a result is printed. Each format streams, so a result of any size takes the memory of a page. */
public enum RowFormat {
    TABLE,
    JSON,
    CSV,
    RAW_CSV;

    private static final String UNWRITABLE = "cannot write to standard output";
    private static final Range<Double> PLAIN_MAGNITUDES = Range.closedOpen(1e-6, 1e21);
    private static final int MEASURED_ROWS = 1000;
    private static final int MAX_PADDED_CHARS = 80;
    private static final Pattern NUMERIC = Pattern.compile("int|long|float|double|decimal.*");
    private static final Pattern FORMULA = Pattern.compile("\\s*[=+\\-@]|[\t\r]");
    private static final Pattern UNPRINTABLE = Pattern.compile("[\\p{Cc}\\x{202A}-\\x{202E}\\x{2066}-\\x{2069}]");

    static final class Named implements CommandLine.ITypeConverter<RowFormat> {
        @Override
        public RowFormat convert(String name) {
            return Enums.getIfPresent(
                            RowFormat.class, name.toUpperCase(Locale.ROOT).replace('-', '_'))
                    .toJavaUtil()
                    .orElseThrow(() -> new CommandLine.TypeConversionException("expected table, json, csv or raw-csv"));
        }
    }

    /** Stops once nobody reads the output. */
    public void print(Query.Rows result, PrintWriter out) {
        List<Query.Column> columns = result.columns();
        Iterator<List<JsonNode>> batches = Iterators.partition(result.rows().iterator(), MEASURED_ROWS);
        List<JsonNode> batch = next(batches);
        ArrayNode header = RestJson.MAPPER.createArrayNode();
        columns.forEach(column -> header.add(column.name()));
        Function<JsonNode, String> line = switch (this) {
            case TABLE -> tableLine(columns, Iterables.concat(List.of(header), batch));
            case JSON ->
                row -> cells(row, ",", (index, value) -> header.get(index) + ":" + value)
                        .transform("{%s}"::formatted);
            case CSV, RAW_CSV ->
                row -> nullRowMark(row)
                        + cells(
                                row,
                                ",",
                                (index, value) -> csv(value, isNumeric(columns.get(index)) && !row.equals(header)));
        };
        if (this != JSON) {
            out.println(line.apply(header));
        }
        if (this == TABLE) {
            out.println("-".repeat(line.apply(header).length()));
        }
        for (; !batch.isEmpty(); batch = next(batches)) {
            out.print(batch.stream().map(line).collect(Collectors.joining("\n", "", "\n")));
            if (out.checkError()) {
                throw new UncheckedIOException(UNWRITABLE, new IOException(UNWRITABLE));
            }
        }
    }

    /** Keeps a value from driving the terminal. */
    static String printable(@Nullable String text, String allowed) {
        return UNPRINTABLE
                .matcher(String.valueOf(text))
                .replaceAll(found -> allowed.contains(found.group())
                        ? found.group()
                        : "\\\\u%04x".formatted((int) found.group().charAt(0)));
    }

    private static List<JsonNode> next(Iterator<List<JsonNode>> batches) {
        return batches.hasNext() ? batches.next() : List.of();
    }

    private static Function<JsonNode, String> tableLine(List<Query.Column> columns, Iterable<JsonNode> measured) {
        int[] widths = new int[columns.size()];
        for (JsonNode row : measured) {
            Arrays.setAll(widths, index -> Math.clamp(shown(row.get(index)).length(), widths[index], MAX_PADDED_CHARS));
        }
        return row -> cells(
                row,
                "  ",
                (index, value) -> isNumeric(columns.get(index))
                        ? Strings.padStart(shown(value), widths[index], ' ')
                        : Strings.padEnd(shown(value), widths[index], ' '));
    }

    private static String shown(JsonNode value) {
        return value.isNull() ? "NULL" : printable(text(value), "");
    }

    /** Readers skip a line that has only empty cells. */
    private String nullRowMark(JsonNode row) {
        return this == RAW_CSV && row.valueStream().allMatch(JsonNode::isNull) ? EventOptions.NULL_MARKER : "";
    }

    /** An empty string is quoted and a null is not, which tells them apart. */
    private String csv(JsonNode value, boolean numeric) {
        String text = value.isNull() ? "" : text(value);
        if (this == CSV && !numeric && FORMULA.matcher(text).lookingAt()) {
            text = "'" + text;
        }
        boolean plain = text.isEmpty()
                ? value.isNull()
                : CharMatcher.anyOf("\",;\t\r\n").matchesNoneOf(text) && !text.equals(EventOptions.NULL_MARKER);
        return plain ? text : '"' + text.replace("\"", "\"\"") + '"';
    }

    private static String cells(JsonNode row, String separator, BiFunction<Integer, JsonNode, String> cell) {
        return IntStream.range(0, row.size())
                .mapToObj(index -> cell.apply(index, row.get(index)))
                .collect(Collectors.joining(separator));
    }

    private static String text(JsonNode value) {
        if (value.isFloatingPointNumber() && PLAIN_MAGNITUDES.contains(Math.abs(value.doubleValue()))) {
            // Java's own spelling has an exponent from ten million on.
            BigDecimal number = value.decimalValue().stripTrailingZeros();
            return number.setScale(Math.max(1, number.scale())).toPlainString();
        }
        return value.isContainerNode() ? value.toString() : value.asText();
    }

    private static boolean isNumeric(Query.Column column) {
        return NUMERIC.matcher(column.type()).matches();
    }
}
