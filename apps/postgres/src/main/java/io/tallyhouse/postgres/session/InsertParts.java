package io.tallyhouse.postgres.session;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Utf8;
import io.tallyhouse.postgres.wire.SqlState;
import io.tallyhouse.query.engine.syntax.Placeholders;
import io.tallyhouse.query.engine.syntax.SqlTokens;
import io.tallyhouse.query.engine.syntax.SystemNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Cuts an INSERT of many rows, such as pandas sends, into statements that are short enough for a worker. */
final class InsertParts {
    record Part(String sql, List<?> parameters) {}

    /** It leaves room for the casts that the port adds. */
    private static final int PART_BYTES = 160 << 10;

    /** Short values fill a worker's syntax tree sooner than its text. */
    private static final int BYTES_PER_VALUE = 8;

    private static final int MAX_PARTS = 100;

    /** A subquery could see the earlier parts' rows, and each part would read another time from the clock. */
    private static final Pattern READING = Pattern.compile("select|from|table|(un)?pivot|union|except|intersect"
            + "|(get_)?current_(date|(local)?time(stamp)?)|localtime(stamp)?|transaction_timestamp");

    /** These read the clock too, but can be the names of columns. */
    private static final Set<String> CLOCKS = Set.of("now", "today", "age");

    private static final ObjectMapper JSON = new ObjectMapper();

    private InsertParts() {}

    /** Any other statement is its own only part. */
    static List<Part> of(String sql, List<?> parameters) {
        List<Part> whole = List.of(new Part(sql, parameters));
        Placeholders places = Placeholders.in(sql);
        SqlTokens tokens = SqlTokens.of(places.unnumbered());
        if (!tokens.peek("INSERT")
                || places.count() != parameters.size()
                || SystemNames.words(tokens).anyMatch(READING.asMatchPredicate())) {
            return whole;
        }
        String head = tokens.until("VALUES").text() + " VALUES ";
        if (!tokens.accept("VALUES") || SystemNames.words(tokens).anyMatch(CLOCKS::contains)) {
            return whole;
        }
        List<?> values = places.inOrder(parameters);
        List<Part> rows = new ArrayList<>();
        int taken = 0;
        for (SqlTokens row : tokens.list()) {
            String text = row.text();
            if (!isOneRow(row)) {
                return whole;
            }
            int count = Placeholders.in(text).count();
            rows.add(new Part(text, values.subList(taken, taken + count)));
            taken += count;
        }
        List<Part> parts = grouped(head, rows);
        return parts.size() == 1 ? whole : parts;
    }

    private static boolean isOneRow(SqlTokens row) {
        if (!row.peek("(")) {
            return false;
        }
        row.parenthesized();
        return row.isEmpty();
    }

    private static List<Part> grouped(String head, List<Part> rows) {
        List<Part> parts = new ArrayList<>();
        int first = 0;
        long filled = 0;
        for (int index = 0; index < rows.size(); index++) {
            long bytes = bytesOf(rows.get(index));
            if (index > first && filled + bytes > PART_BYTES) {
                parts.add(joined(head, rows.subList(first, index)));
                first = index;
                filled = 0;
            }
            if (parts.size() == MAX_PARTS) {
                throw SqlState.PROGRAM_LIMIT_EXCEEDED.because(
                        "with its parameters, this INSERT is too long; send fewer rows");
            }
            filled += bytes;
        }
        parts.add(joined(head, rows.subList(first, rows.size())));
        return parts;
    }

    private static long bytesOf(Part row) {
        return Utf8.encodedLength(row.sql())
                + BYTES_PER_VALUE
                        * (1 + row.sql().chars().filter(sign -> sign == ',').count())
                + row.parameters().stream()
                        .mapToLong(value -> Utf8.encodedLength(Placeholders.literal(JSON.valueToTree(value))))
                        .sum();
    }

    private static Part joined(String head, List<Part> rows) {
        return new Part(
                rows.stream().map(Part::sql).collect(Collectors.joining(",", head, "")),
                rows.stream().flatMap(row -> row.parameters().stream()).toList());
    }
}
