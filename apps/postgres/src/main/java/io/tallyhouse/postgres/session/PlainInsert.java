package io.tallyhouse.postgres.session;

import com.fasterxml.jackson.databind.node.NullNode;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.query.engine.statement.InsertTarget;
import io.tallyhouse.query.engine.syntax.OffsetDays;
import io.tallyhouse.query.engine.syntax.SqlTokens;
import io.tallyhouse.query.engine.syntax.TextCasts;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An INSERT whose values are all constants or parameters, so that they are data and need no parser of SQL.
 *
 * @param cells row after row
 */
record PlainInsert(InsertTarget target, int width, List<Cell> cells) {
    /** @param form the expression that gives the value its own type, with {@code %s} for its text */
    record Cell(String form, @Nullable String text) {
        static final String BARE = "%s";
        static final Cell NULL = new Cell(BARE, null);

        Cell as(String type) {
            return text == null ? this : new Cell("CAST(%s AS %s)".formatted(form, type), text);
        }
    }

    private static final Pattern PARAMETER = Pattern.compile("\\$[1-9]\\d{0,4}");
    private static final Pattern INTEGER = Pattern.compile("-?\\d{1,18}");
    private static final Pattern FRACTION = Pattern.compile("-?\\d{1,18}\\.\\d{1,18}");

    /** What a bare numeric or a bytea means depends on the constant that is cast to it. */
    private static final Pattern PLAIN_TYPE = Pattern.compile(
            "(?i)(small|big)?int(eger|[248])?|bool(ean)?|text|varchar(\\(\\d+\\))?|uuid|jsonb?"
                    + "|date|time(stamp(tz)?)?( with(out)? time zone)?|real|float[48]?|double precision|(numeric|decimal)\\(\\d+, ?\\d+\\)");

    private static final Pattern TEXT_TYPE = Pattern.compile("(?i)text|varchar.*|jsonb?");

    /** DuckDB keeps a decimal of up to so many digits in a long, as it does such a constant. */
    private static final int SHORT_DIGITS = 18;

    private static final int CELL_BYTES = 128;

    /** Empty for any other statement, and for a malformed one, whose worker can say more about it. */
    static Optional<PlainInsert> of(String sql, List<?> parameters) {
        try {
            return read(SqlTokens.of(sql), parameters);
        } catch (RequestException malformed) {
            return Optional.empty();
        }
    }

    int rows() {
        return cells.size() / width;
    }

    long sizeBytes() {
        return cells.stream()
                .mapToLong(cell ->
                        CELL_BYTES + (cell.text() == null ? 0 : 2L * cell.text().length()))
                .sum();
    }

    private static Optional<PlainInsert> read(SqlTokens tokens, List<?> parameters) {
        tokens.expect("INSERT INTO");
        InsertTarget target = InsertTarget.read(tokens);
        tokens.expect("VALUES");
        List<Cell> cells = new ArrayList<>();
        int width = 0;
        do {
            List<SqlTokens> values = tokens.parenthesized().list();
            width = width == 0 ? values.size() : width;
            for (SqlTokens value : values) {
                Optional<Cell> cell = cell(value, parameters);
                if (cell.isEmpty() || values.size() != width) {
                    return Optional.empty();
                }
                cells.add(cell.get());
            }
        } while (tokens.accept(","));
        tokens.expectEnd();
        return Optional.of(new PlainInsert(target, width, cells));
    }

    private static Optional<Cell> cell(SqlTokens tokens, List<?> parameters) {
        SqlTokens value = tokens.until(": :");
        String text = value.text();
        Optional<Cell> cell;
        if (PARAMETER.matcher(text).matches()) {
            cell = parameter(parameters, Integer.parseInt(text.substring(1)) - 1);
        } else if (text.startsWith("'")) {
            cell = Optional.of(new Cell(Cell.BARE, value.value())).filter(_ -> value.isEmpty());
        } else {
            return tokens.isEmpty() ? unquoted(text) : Optional.empty();
        }
        if (!tokens.accept(": :")) {
            return cell;
        }
        return cell.filter(_ -> PLAIN_TYPE.matcher(tokens.text()).matches())
                .filter(uncast -> needsNoMending(uncast, tokens.text()))
                .map(uncast -> uncast.as(tokens.text()));
    }

    /** The worker corrects a cast of some texts only if it sees them in the statement. */
    private static boolean needsNoMending(Cell cell, String type) {
        String text = cell.text();
        return text == null
                || (!cell.form().contains("unhex")
                        && (TEXT_TYPE.matcher(type).matches()
                                || (!TextCasts.mayBeMisread(text)
                                        && OffsetDays.withMidnight(text).equals(text))));
    }

    private static Optional<Cell> unquoted(String text) {
        if (INTEGER.matcher(text).matches()) {
            return Optional.of(new Cell("CAST(%s AS BIGINT)", text));
        }
        if (FRACTION.matcher(text).matches()) {
            return decimal(new BigDecimal(text));
        }
        if (text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false")) {
            return Optional.of(new Cell("CAST(%s AS BOOLEAN)", text));
        }
        return Optional.of(Cell.NULL).filter(_ -> text.equalsIgnoreCase("NULL") || text.equalsIgnoreCase("DEFAULT"));
    }

    private static Optional<Cell> parameter(List<?> parameters, int index) {
        return switch (index < parameters.size() ? parameters.get(index) : List.of()) {
            case NullNode _ -> Optional.of(Cell.NULL);
            case String text -> Optional.of(new Cell(Cell.BARE, text));
            case BigDecimal number -> decimal(number);
            case Map<?, ?> typed when typed.get("value") instanceof NullNode -> Optional.of(Cell.NULL);
            case Map<?, ?> typed
            when typed.get("value") instanceof String text && typed.get("type") instanceof String type ->
                Optional.of(
                                type.equals("BLOB")
                                        ? new Cell("unhex(%s)", text)
                                        : new Cell(Cell.BARE, text).as(asOnThisPort(type)))
                        .filter(_ -> !type.startsWith("TIMESTAMP") || !TextCasts.mayBeMisread(text));
            default -> Optional.empty();
        };
    }

    /** The statement that adds the rows is read as a client's, in which FLOAT has eight bytes. */
    private static String asOnThisPort(String type) {
        return type.equals("FLOAT") ? "REAL" : type;
    }

    private static Optional<Cell> decimal(BigDecimal number) {
        int digits = Math.max(number.precision(), number.scale() + 1);
        return number.scale() < 0 || digits > 38
                ? Optional.empty()
                : Optional.of(new Cell(Cell.BARE, number.toPlainString())
                        .as("DECIMAL(%d,%d)".formatted(digits > SHORT_DIGITS ? 38 : SHORT_DIGITS, number.scale())));
    }
}
